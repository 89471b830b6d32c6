# Where a rank moves to

## Problem

The modelled night gave 0.981 at one episode per job in 10 minutes, against a target of 0.985. Charging each lost tick to its episode showed why. In two
runs of 150 hosts, 53 of 87 and 57 of 75 moves went *to* a hot host, and half of the loss to noise arose on hot hosts that a move had entered.

A host that ranks have just left has the most room. It also seems quiet, because cache and I/O noise show only in the ranks that they slow.

## Options

Modelled, with 300 hosts and 10 jobs for 10 hours, seeds 1 and 2. Each rule applies among hosts with equal CPU noise.

| Rule | Mean goodput | Migrations | Analytics, share of episodes unthrottled |
|---|---|---|---|
| The emptiest host | 0.9801, 0.9826 | 239, 177 | 40, 37% |
| The host whose last straggler is oldest | 0.9868, 0.9876 | 92, 91 | 59, 52% |
| The same, and then the fullest | 0.9882, 0.9891 | 88, 81 | 65, 59% |
| The same, and stalls of a host's earlier episodes count toward a move | 0.9889, 0.9892 | 84, 71 | 71, 68% |
| A host that never had a straggler, and then the fullest | 0.9891, 0.9890 | 75, 76 | 70, 57% |
| The host with the fewest episodes, and then the fullest (chosen) | 0.9891, 0.9896 | 73, 71 | 71, 63% |

The fullest host matters because one rank on an empty host makes it useless for the nine ranks that cache noise displaces. Counting earlier stalls
gained less than 0.001, and would need the detector to remember hosts for hours, so it was not built.

The leader counts episodes from `straggler_detected` events, with a half-life of 12 hours, and new jobs use the count too. It is not stored, so a new
leader learns it again. The model's hot hosts stay hot all night. If real noise moves more, the rule gains less.
