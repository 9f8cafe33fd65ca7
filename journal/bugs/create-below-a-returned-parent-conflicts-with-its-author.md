# A create of an item whose parent has come back is a conflict with its author's own earlier write

**How it showed.** As P12 in `fleet faults --moves --nodes 3 --faults 33 --rate 600`, once each with seeds 11920 and 11921. A device wrote an item of a job, saw the job move away, and then created that item again in that job. The job came back before the create arrived, and the create was reported as a conflict with the device's own write. Nothing was lost.

**Cause.** [The fix for a create that overwrites a returned record](create-overwrites-a-returned-record.md) took each such create to mean another record. This device had made no other job, so it could only have meant the first job's item.

**Fix.** A create is not disputed if it gives only the id of a parent that had also left, and has come back. It still is if its author had another parent with that id, or puts it below one that has stayed.

**Test.** `TestACreateBelowAParentThatHadLeftIsAConflictOnlyIfItsAuthorHadAnother` in `internal/shard/space/identity_test.go`.

**Cost.** A create that meets a returned record takes two more lookups for each parent that it gives only by id.
