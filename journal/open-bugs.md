# Open bugs

The README's known issues give each trigger, effect and test. K numbers are those of the list of earlier caveats.

## Tried

| Bug | Attempt |
|---|---|
| computed-link-keeps-old-target, link-through-replaced-link-is-stale, recreated-directory-overwrites-link-target | A link to a directory is uploaded as a directory. [Reading shell scripts](bug-relinked-directory-keeps-old-target.md) finds only links that are replaced by name. A wider rule made output directories read-only, and was narrowed |
| file-beside-input-stays-old | [Mounting the file's directory](bug-mounted-file-stays-old-after-replacement.md) would hide the private `$HOME` or `/tmp` there |
| Read-only links, and refused patterns | Regressions of the fixes of relinked-directory-keeps-old-target and pattern-matches-only-mounted-files. Those stay, because the old bugs silently gave wrong data |
| [static-blocked-vfork-fails-job](blocked-vfork.md), named pipes between VMs (K28) | Each was a hang, and now fails by name. A named pipe that is only held open in two VMs fails too, although it used to work |

## Not tried

- Every other expected failure.
- Without a test: K19 (urgent pointers), K25 (AMX), K26 (reported goodput), K27, K30, K35, K36 and K40 (stalls seen under load),
  K49 to K53, K55 and K58 (false failures, missed stragglers and holds at scale), K63 (missing events), K85.
- Tests that failed once under load (K64 to K68), and the holes in the fault checker (K69 to K77). That checker still exempts a checkpoint request across a restart.
- The contradictions X1 to X6, X8, X11 to X13, X15 and X16 between the promises and the caveats.

## Limits, not bugs

Removing these would be a new feature: encrypted backups and a job with user ID 0 (K42), isolation between hosts (K44), and quotas for priorities (K47).
