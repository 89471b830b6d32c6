# A restart lost the updates of a locked counter and of a database

See [the same bug for a rotated log](bug-rotated-log-loses-lines-after-restart.md).
