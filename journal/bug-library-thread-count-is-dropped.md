# library-thread-count-is-dropped

Found by an independent test of [the fix for inherited thread counts](bug-nested-job-inherits-thread-count.md) (model-labelled). A Python module set `OMP_NUM_THREADS=1` in a driver with one CPU, and the job that this submitted with `-c 2` got 2 threads.

Cause: the value equals the job's default, and only calling scripts were searched for the name.

Fix: the guest library wraps `setenv` and `putenv`, and changes the default's marker in place at an assignment. `/proc/PID/environ` shows that, so it also reaches an `sbatch` that gets a copy of the environment. Shells call neither function, so the module files in `_LMFILES_` are searched too.

Tests: `test/regression/workflows/library-thread-count-is-dropped`, `TestThreadCountOfALoadedModuleIsKept`.

Remains: a library that assigns only in a copy, which is the expected failure `workflows/copied-thread-count-is-dropped`, or only if the variable is unset, as `os.environ.setdefault` does.
Only a script without the default would be exact there. That was rejected again, because released scripts read the documented value.

Cost: a program that assigns every variable again, as when it restores a saved environment, can pass the default on as its own choice.
