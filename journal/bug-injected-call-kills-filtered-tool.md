# injected-call-kills-filtered-tool

Found by reading the collapse into huge pages, and then reproduced. A tool whose seccomp filter kills it for unexpected calls died of `SIGSYS` at a cut or a move.

Cause: the agent injects `mmap` and `userfaultfd` to track a process, before a cut, a pre-copy, a presave and a collapse. Only a later step of the cut looked for a filter.

Fix: a cut looks first, and the brief freezes skip such a process. The replacement of a socket or of a renamed directory that the process itself holds is still injected.

Test: `test/regression/memory/injected-call-kills-filtered-tool`.

Cost: such a process gets no huge pages from the agent.
