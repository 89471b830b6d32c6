# long-outage-resets-pending-connect

Found by an independent test of outages (model-labelled). A rank connected to another just after their link had fallen silent. The link returned after 160 s, and the job restarted.

Cause: the request went into an idle session, whose accepting end had Go's default keepalive until it became a stream. That closed it after about 150 s, and a set-up request cannot be repeated.

Fix: a session has no keepalive once it is authenticated.

Tests: `TestAcceptedSessionHasNoKeepalive`, `test/regression/core/long-outage-resets-pending-connect`.

Cost: the sessions of a host that has vanished stay open until their incarnation ends.
