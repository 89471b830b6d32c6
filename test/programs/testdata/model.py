"""An mpi4py model with numpy arrays, pickled messages and a memory-mapped output file."""
import sys

import numpy
from mpi4py import MPI

world = MPI.COMM_WORLD
generator = numpy.random.default_rng(world.rank)
field = generator.random((64, 64))
means = numpy.memmap(f"means-{world.rank}.bin", dtype=numpy.float64, mode="w+", shape=1024)

while line := world.bcast(sys.stdin.readline() if world.rank == 0 else None):
    step = int(line)
    world.Sendrecv_replace(field, (world.rank + 1) % world.size, source=(world.rank - 1) % world.size)
    field = numpy.sin(field @ generator.random((64, 64)))
    means[step % len(means)] = field.mean()
    totals = world.gather({"sum": field.sum()})
    if world.rank == 0:
        numpy.save("field.npy", field)
        print("step", step, totals, flush=True)
