# A first installation from the package

The trial followed only the operator guide and the user guide. It used seven network namespaces on one machine, each with its own
mount, PID and UTS namespaces and an overlay over /usr, /etc, /var and /home, with the checkout hidden: three managers, three hosts and
a login node with an unprivileged user. Separate machines were not available. No systemd ran, so the units' `ExecStart` lines were run
by hand; the units themselves passed only `systemd-analyze verify`.

| Finding | Change |
|---|---|
| Copying the authority failed, because the data directory did not exist before the first start | The guide creates it |
| `gang hosts` on a manager advised `gang up` | Commands fall back to the manager's `client.yaml`, and the message names the user's file |
| `gang token > token` left the secret readable by all | The guide sets a umask |
| An agent with the packaged configuration named only the flag, not the key | The message names both |
| Restarting a drained agent is recorded as `host_failed` | Documented, not changed |

The user guide's night file then ran. One of its two jobs went through a killed agent, and through an upgrade of all six nodes to a
package built ten minutes later, with two moves and two coordinator handovers. The standard output and all 42 files of both jobs
equaled those of `mpirun` over TCP, which had the guest library preloaded so that its ranks did not spin. A first reference
differed from step 10 on, because it used `--sleep --step-ms 0` to finish sooner, and that changes the model's physics.

`go install github.com/gang-cluster/gang/cmd/gang@latest` worked with git's `insteadOf` pointing that URL at a local clone.

## On separate machines

The second trial had eight virtual machines: three managers and a login node of one core each, and four hosts of four cores. Each got the
package through `dpkg`. They had no systemd, so the units' commands were run by hand, and an HTTP server stood in for `scp`. The
operator guide's set-up needed no correction.

An unprivileged user ran the user guide's night file, and Debian's LAMMPS (Open MPI 4.1, 4 ranks, 32,000 atoms, 40,000 steps, a 20 s interval).
One attached `gang run` of LAMMPS lasted through CPU and cache noise with several moves, the destruction of a host, a fetch of its files,
an upgrade of all managers and hosts to a later build, and the restore of all three managers from a backup. Its thermodynamic output, its
74 MB dump and its final data file equaled those of `mpirun` on another machine. So did the output and the 42 files of both night jobs.
The three drains took 1.3 to 1.8 s each. The guide's replacement of the authority then worked, with a suspended job.

| Finding | Change |
|---|---|
| `gang doctor` failed on the login node, whose user cannot open /dev/fuse | It checks the machine only for root or a local cluster |
| A `client.yaml` of mode 644 passed silently, and nothing showed a lost manager, mixed CPU classes or an unfinished upgrade | `gang doctor` warns about each |
| `gang hosts` was over 150 columns wide | ISOLATION is a count |
| Each step of the upgrade counted as `host_failed` | A drained host gives `host_stopped` |
| `gang drain A B` could move ranks from A to B, and long operations printed nothing | The drains run together; a terminal shows the elapsed time |
| `gang cancel A B` stopped at a wrong A | It continues, and exits with 1 |
| `-hostfile` gave "unknown shorthand flag: 'o' in -ostfile", and `--ntasks` was unknown | Equivalent flags are translated, and the others name their replacement |
| Credentials of a replaced authority gave three nested gRPC and TLS messages | One sentence |

Left alone: output passes in whole lines, so a prompt without a newline appears late, because passing it on would mix the lines of ranks.
The heat map starts again at a restart, because keeping it would add about half a megabyte to each checkpoint of 256 ranks.

## Under systemd

`test/qemu/run-systemd` ran the units for the first time. Readiness, delegation, restart after a kill, stop and reboot worked as written.
The units had no `ExecReload`, and a purge left the join token in /etc/gang. One run of four stalled in its kill step, at a load average of 60
on the emulating machine, while an earlier guest was still running. That version of the script had no timeout there and left no evidence.
It has one now. The stall has not returned, nor in 72 kills of the nodes of a local cluster, each followed by a checkpoint.

## The README on a minimal system

In a fresh Debian 12 root with only git, make and sudo, an ordinary user ran `make demo`, which installed its packages and Go. It passed on
18 CPUs and on 2. On 2 CPUs, which other work also loaded, the demo fell back to a manual move. `gang up` and `gang run` worked through sudo
and without it, and so did a binary from `go install`, with git's `insteadOf` pointing the module's URL at a local clone.
