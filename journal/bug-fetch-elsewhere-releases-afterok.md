# A fetch to another directory completed a job whose files were not written

Found by an independent test of the clients (model-labelled). Its canceled `afterok` successor then ran on yesterday's file.

Cause: "fetched" and "written" were one flag.

Fix: the record says whether a fetch went to the output directory. One that did not lets the job expire, but the output still counts as unwritten for states, dependencies and successors.

Test: `test/regression/slurm/fetch-elsewhere-releases-afterok`.

Cost: none.
