# Leaving a silent manager

A paused or partitioned manager keeps its connections open and answers nothing. Agents and clients must reach the next leader
within a few seconds, but a call such as `CheckpointJob` may rightly take minutes.

| Option | Problem |
|---|---|
| gRPC keepalive | grpc-go raises any client interval to 10 s. Kept for everything else |
| A deadline for each attempt | Repeats long operations, and does not cover streams. Not built |
| A periodic health call | 1,200 agents would add thousands of calls a second to the leader. Not built |
| Probe only a connection that has calls and received nothing for 600 ms | Chosen |

The probe calls a method that does not exist; any received byte counts as an answer. After 1.5 s without one the connection is
closed, and its calls fail over. An agent's session receives a directive every 500 ms, so it causes no probes. With one manager
there is nowhere to go, and nothing is probed. By construction a silent manager is left within 2.7 s; the distribution under load
was not measured.

Peers are verified by role, not by address: each certificate carries one DNS name per role, and clients ask for that name. Standard
verification then does the work, also inside etcd, and a host can change its address without a new certificate.
