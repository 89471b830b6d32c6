# The lab's job at its full size

## Questions

256 ranks of 8 GB need 2 TB of memory and about 5.7 TB of disk. One machine with 125 GB holds a dozen such ranks, so only separate machines can answer:

1. Does one job of 256 ranks of 8 GB, 40% dirty, save, move, ride through an outage and recover with default flags? At what goodput, beside plain MPI under the same noise?
2. First, on six machines: is a machine of 3 cores, 12 GiB and a 32 GiB disk enough for one such rank, its staging memory and both copies of two checkpoints? That is the smallest that could be, and it sets the cost of the first question.
