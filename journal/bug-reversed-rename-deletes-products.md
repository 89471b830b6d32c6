# reversed-rename-deletes-products

Found by an independent test of users' files (model-labelled). The user renamed a directory with published products, the job used it once, and the user renamed
it back. The next transfer deleted the products.

Cause: A transfer removed every file with the job's mark that the listing lacked.

Fix: In a live base, only a whiteout causes a removal, and the mark only permits it. See journal/explicit-changes.md.

Test: test/regression/files/reversed-rename-deletes-products, `TestProductsSurviveARenameThatTheUserReverses`.

Cost: One record in the stream for each whiteout.
