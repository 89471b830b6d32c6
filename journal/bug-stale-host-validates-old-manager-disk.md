# Old manager disks passed as current, and hosts deleted jobs

Found by an independent test of earlier leads (model-labelled). It took a first host that knew nothing newer, three old disks, or a snapshot a few seconds old.

Cause: a manager's own writes lifted its revision above that which hosts remembered; several managers ignored the hosts; hosts saved revisions only every 5 s; and a host deleted every job that the leader did not know.

Fix: the first report of each host in a term is compared with the revision at which the term began, and a mismatch is stored with the records. Hosts save each revision at once. A removal is a record, and hosts delete an unknown job only after one leader has led for 7 days. Not fixed: until the first host that knows better connects, a leader answers from old records. Refusing calls until then would lock the operator out of a cluster whose hosts are down.

Test: `test/regression/leads/stale-host-validates-old-manager-disk`, `test/regression/leads/old-manager-disks-confirm-each-other`, `test/regression/leads/recent-manager-snapshot-deletes-job`, `TestHostsDeleteOnlyJobsWithARecordedRemoval`.

Cost: one small key for each removal, and up to two small syncs a second on each host. Data of a job that was removed before the upgrade, on a host that was down then, stays for 7 days of one leader.
