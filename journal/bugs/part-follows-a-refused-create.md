# The edits that followed a rejected create overwrote a part of another collection's record

**How it showed.** One HTTP request created the repair `7`, and then wrote its bill, which is a part of it, and gave it a note. The create was rejected, since a job has that id. The bill then replaced that job's cost, and the note became that job's.

**Cause.** [The guard](edits-follow-a-refused-create.md) went by the name of the collection, and so knew only the record and its lists.

**Fix.** It looks at the ops as they are resolved, and rejects one that changes the record or names it as a parent, unless the edit itself names the record in another collection.

**Test.** `TestNoEditOfARequestReachesAPartOrAChildOfTheRecordThatItsCreateDidNotTake` in `internal/edge/api/named_test.go`.

**Cost.** A later edit of that request which does mean to give the job a note is rejected too, and kept.

**Review.** Its test fails without it. After the rejected create, one request gave that id an existing note, deleted its bill and gave it an item of an extracted array. All were rejected. Its edits to the job under the job's own name, and to another repair, were applied. We found no bug.
