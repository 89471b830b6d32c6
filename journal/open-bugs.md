# Open bugs

The README's known issues give each trigger, effect and test. K numbers are those of the list of earlier caveats.

## Tried

| Bugs | Cause, and what was tried |
|---|---|
| Writes in `$HOME`; files that arrive in a root | Both need roots with a live base, which is designed but not built: [the host view](host-view.md), [mounts and roots](mounts-and-roots.md) |
| A root that the host renames, replaces or removes | Its mount point is the host's own directory entry, so the mount moves or detaches. That is detected, and not prevented: [roots](roots.md) |
| Background processes | Whether one will end is undecidable: [the options](background-processes.md) |
| [static-blocked-vfork-fails-job](blocked-vfork.md), named pipes between VMs (K28) | Each was a hang, and now fails by name. A named pipe that is only held open in two VMs fails too, although it used to work |
| A pipe keeps a rolled-back number | The exact fix needs early cuts on request: [the options](redirected-output.md#the-default-for-a-pipe) |
| `static-pie-file-changes-identity` | Such a program lies where the loader does, and makes the same calls, so the filter cannot tell them apart. Notifying both would expose every `dlopen` to `EINTR`. A second filter for that process cannot share the listener, and with `SECCOMP_RET_TRACE` its calls would fail once a debugger takes over. Refusing its moves would fail the many programs that compare no inode numbers. None was built |
| `direct-read-into-mapping-lost` | The kernel drops the pinned page before the agent gets the write, and shows no pins. Looking for a thread in `read` at that time misses a read that has just ended, and AIO. Removing `O_DIRECT` would change what a program reads from NFS. None was built |

## Not tried

- Every other expected failure.
- Without a test: a static reader that exits can cause a false conflict of mappings for one round trip. Overlapping `PMIx_Fence_nb` calls that two ranks start in opposite orders hang. Without root, `SO_PEERCRED` of an accepted
  connection names process 0. A background process that waits without end for a lock holds the job. A new leader forgets an extended failure timeout ([isolated leader](isolated-leader.md)).
- Without a test: K19 (urgent pointers), K25 (AMX), K26 (reported goodput), K27, K30, K35, K36 and K40 (stalls seen under load),
  K49 to K53, K55 and K58 (false failures, missed stragglers and holds at scale), K63 (missing events), K85.
- Tests that failed once under load (K64 to K68), and the holes in the fault checker (K69 to K77). That checker still exempts a checkpoint request across a restart.
- The contradictions X1 to X6, X8, X11 to X13, X15 and X16 between the promises and the caveats.

## Limits, not bugs

Removing these would be a new feature: encrypted backups and a job with user ID 0 (K42), isolation between hosts (K44), and quotas for priorities (K47).
