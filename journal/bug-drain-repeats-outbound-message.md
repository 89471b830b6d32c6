# drain-repeats-outbound-message

**Open.** Found by an independent test of the core (model-labelled). A message waited for a publication when its coordinator's host was drained. The server got it twice, with no fault and no rollback. A suspension does the same.

Cause: the gateway goes on sending after the capture of a cut that ends the incarnation. The image has the message as unsent, so the next incarnation sends it again.

Examined on paper: the gateway could hold its writes from such a cut's capture on. Hosts do not know that a cut ends the incarnation, a write whose answer is on its way would still repeat, and a suspension would delay the message until the resume.

Test: `test/regression/operator/drain-repeats-outbound-message`, an expected failure. It lost its race in 3 of 20 runs under contention, so CI does not run it.
