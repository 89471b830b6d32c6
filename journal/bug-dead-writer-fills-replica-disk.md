# dead-writer-fills-replica-disk

Found by `scaled-night` with a presave. Two cuts after a host failure, a host with only its share of images had a full disk, and five or six cuts in a row aborted within 3 s. An earlier run with 30 aborted cuts probably had this cause; its logs are gone.

Cause: Ranks that overflow their staging memory send their images on the demand of the replica host's pin. When such a writer fell silent, that pin waited for three minutes, and no sweep frees a block of an image during a fetch.
So the replica host kept each later version of that image. A listing of the segments every second showed one that never shrank.

Fix: A pin for another store ends when its generation is released. A write that finds the disk full also first frees released images and streams that have been silent for 6 s, and tries again.

Wrong guess: That second change came first, on the guess that the leases of aborted streams held the space. The next run failed in the same way.

Test: `TestReleaseEndsThePinOfASilentSender`, `TestWriteReclaimsAnAbandonedStreamBeforeItFindsTheDiskFull`, and `bench/scaled-night`.

Cost: A write to a full disk waits for a sweep before it fails.
