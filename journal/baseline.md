# Baseline

Commit `a849e88` is the first in which the whole job runs end to end and `bench/night` exists. Later versions are
measured against it:

```sh
git worktree add /tmp/baseline a849e88 && make -C /tmp/baseline build
make night NIGHT_FLAGS="--gang /tmp/baseline/bin/gang"
```

Use the current benchmark for both, alternately. It drives the binary only through its command line.

## First figures

On 12 vCPUs of a shared KVM guest (AMD EPYC, Linux 6.18), one run each. The product binary of the first row was
built at `4b95d3d`, four commits earlier. A full night of the baseline was not run.

| Benchmark | Result |
|---|---|
| `night --duration 20s`, seed 1: a crash, and no noise yet | Goodput mean 0.817, worst 0.710. Output identical |
| `night --duration 100s --seed 4`, one job on another machine of 8 vCPUs: a crash, and no noise on a rank | Goodput 0.772 and analytics 0.97. Commit `e6c80af` had 0.948 on a third machine, where the crash probably met another phase of the interval |
| Pause of the first checkpoint of a 256 MiB rank | 1.6 s |
| Pause of the first checkpoint after a restart | 1.15 s |
| `episodes --scenarios outside --duration 100s`, 16 episodes | 16 named, none falsely; 6 ranks moved; 5 restored, p50 3.0 s |

That version of `episodes` timed an episode from its planned start, so its times can be too long.
