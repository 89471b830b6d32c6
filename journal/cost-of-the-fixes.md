# Three suspected regressions of speed

Single runs on an overloaded machine had suggested that the fixes after 2566f39d slowed three operations.
