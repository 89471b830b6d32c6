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
