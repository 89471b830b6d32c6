# warning-republishes-consumed-products

Found by an independent test of users' files (model-labelled). After any warning of a publication, the job's end wrote all products again, over a consumer's
moves and edits.

Cause: A partial publication made the final output ignore the published sequence.

Fix: The final output repeats only the unwritten paths, which now include diverted directories and refused removals.

Test: test/regression/files/warning-republishes-consumed-products, `TestFinalOutputRepeatsOnlyWhatWasNotWritten`.

Cost: none.
