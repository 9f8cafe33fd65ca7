# Edits that were set aside came back after an unsafe recovery

**Found by** an independent test of replication.

**How it showed.** A restore with `--set-aside` undid an app's damage. The directory's disks were later lost, and the cluster was recovered. A device that had stayed away then applied its damage again.

**Cause.** The order was only in the directory's list of the restore's steps.

**Fix.** It is kept [as revocations are](revoked-token-works-after-abandon.md): on every node's disk and in the file store too.

**Test.** `TestEditsStayAsideWhenTheDirectoryIsLost` in [lasting_test.go](../../internal/ops/backup/lasting_test.go).

**Cost.** One small file in each data directory.
