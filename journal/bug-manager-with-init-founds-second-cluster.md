# manager-with-init-founds-second-cluster

Listed among the known bugs, from the journal (model-labelled). A manager that started with `init` on an empty disk founded a new cluster. Clients found no jobs there, and agents that met it exited.

Cause: Callers took the first manager that leads.

Fix: A caller that knows several managers says what it expects, and a manager without peers answers `UNAVAILABLE` if it is not that. An agent names its cluster's ID. A client has none, so it refuses a cluster without hosts until it has tried every manager once. Refusing for longer would lock clients out of a new cluster whose other managers wait to be added. Listening for the other managers' Raft messages before founding was rejected, because it delays every first start.

Still open: a client gets that manager's answer while the real cluster has no leader, or once a new host has joined that manager.

Tests: test/regression/administration/manager-with-init-founds-second-cluster.

Cost: An agent that knows several managers and is meant to join a new cluster with one manager waits and logs the remedy, where it used to exit.
