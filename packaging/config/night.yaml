# A job file for `gang submit`. Relative paths start at the current directory.
defaults:
  ranks: 4
  memory_per_rank: 512 MiB
  checkpoint_interval: 1m
  time_limit: 12h
  command: ./shallow_water --steps 2000
jobs:
  - {name: atlantic, output: results/atlantic, priority: 1}
  - {name: pacific, output: results/pacific}
