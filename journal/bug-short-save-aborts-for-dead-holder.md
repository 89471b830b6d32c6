# short-save-aborts-for-dead-holder

Found by reading, as what [an earlier fix](bug-confirmed-replica-aborts-cut.md) left. A replica host that died after confirming its copy aborted a save of under 1 s.

Cause: Only longer saves ask the leader about their holders, and a refused commit ended the cut.

Fix: A refusal leads to the same question. The lost copies are sent again, and the commit is repeated with the same generation.

Test: The simulation's `TestHostThatDiesAfterItConfirmedACopyAbortsNoShortSave`.

Cost: One more request to the leader after a refusal.
