# A create of an item whose parent has come back is a conflict with its author's own earlier write

**How it showed.** As P12 in `fleet faults --moves --nodes 3 --faults 33 --rate 600`, once each with seeds 11920 and 11921. A device wrote an item of a job, saw the job move away, and then created that item again in that job. The job came back before the create arrived, and the create was reported as a conflict with the device's own write. Nothing was lost.

**Cause.** [The fix for a create that overwrites a returned record](create-overwrites-a-returned-record.md) took each such create to mean another record. This device had made no other job, so it could only have meant the first job's item.

**Fix.** A create is not disputed if it gives only the id of a parent that had also left, and has come back. It still is if its author had another parent with that id, or puts it below one that has stayed.

**Test.** `TestACreateBelowAParentThatHadLeftIsAConflictOnlyIfItsAuthorHadAnother` in `internal/shard/space/identity_test.go`.

**Cost.** A create that meets a returned record takes two more lookups for each parent that it gives only by id.

**Review.** The test fails without the fix. We ran nine stories on the server, with and without it. A colleague's value is still a conflict, whether it was written before the job left, while it was away or after it came back. So is a create below a job that stayed.
But [three stories that were rightly conflicts are now silent](create-below-another-parent-overwrites-a-returned-record.md): the author makes another job with that id, in the same edit or an earlier one, or puts the item below a different job that has come back. The test's second case gives a parent's identity, which neither client sends with a `seen`, so the exception for an author who had another parent does not hold for a real device.
