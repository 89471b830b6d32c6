# The cost and the rate of a save

## Problem

A save cost the sender 2.4 to 3.1 CPU s per GiB and the receiver 1.4 to 2.0. In a profile of `bench/speed memory`, the page cache took 22% of the sender's
samples and 31% of the receiver's: the copy, the writeback, the eviction, and one prefetch for each node.
