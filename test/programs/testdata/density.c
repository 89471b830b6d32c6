// A shared library for component.c.
long compute_density(long temperature) { return 1025 - 3 * temperature; }
