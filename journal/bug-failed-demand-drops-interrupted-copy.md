# An interrupted copy is dropped if a demand fails before the receiver sees the close

- **Found by** CI: `TestInterruptedCopyStaysUntilItsCutCommits` failed once under the race detector.
- **Symptom.** A replica host freed the blocks of a sender that had left for a trial, so a return would send them again. No saved data was affected.
- **Cause.** Only the goroutine that reads results marked the sender as gone. A demand that could not be sent ended the pin first.
- **Fix.** A failed demand marks it too.
- **Test.** That test, under CPU contention: it failed in 3 of 366 runs before, and in none of 3,136 after. No test forces the order.
