# Steps during and after a save

## Problem

Steps were up to 19% slower for some time after a cut, in a memory-bound stencil. `bench/saves/run` reproduces that with its model `constant`.
