# What the file view and the fixes cost together

b55ae3e and f5f73e0 alternated three times on an idle virtual machine with 32 AMD EPYC CPUs. Cells list the runs in order.

```sh
go run ./bench/speed memory --mebibytes 1024 --dirty-percent 100 --repeats 1 --checkpoints 3
```

The wide job had 512 tiny ranks of MPICH 5, 32 on each host, on the same CPUs.

| Measure | b55ae3e | f5f73e0 |
|---|---|---|
| 1 GiB, all dirty: median pause, ms | 92, 134, 86 | 104, 93, 97 |
| Migration blackout, ms | 517, 542, 514 | 521, 511, 638 |
| Crash to next step, ms | 1,339, 1,563, 1,701 | 1,874, 1,588, 1,534 |
| 512 ranks: launch, s | 17.2, 8.3, 7.1 | 10.3, 9.3, 10.6 |
| Pause, s | 0.36, 0.26, 0.43 | 0.28, 0.28, 0.35 |
| Restart, s | 10.2, 5.9, 5.8 | 8.4, 7.3, 10.1 |

The data path is unchanged within the noise. The very first run was slow in everything, probably because the machine's memory was untouched. Without it, a wide job's
launch takes about 30% longer and its restart about 45%. The cost is nearly linear in the VMs, and [its profile](host-view.md) has no dominant part.

The changes' own costs are in their entries: [streams within a host](local-streams.md), [the host view](host-view.md), [roots](roots.md) and [record copies](record-copies.md).
One is not explained: a step of pure latency across hosts took 1.05 to 1.09 of `mpirun`'s time, against 1.03 before.
