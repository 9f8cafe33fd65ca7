# To clear an unwrapped field deleted a row that its author had never seen

**How it showed.** A new app showed a job's first visit as the field `who`. Ana, offline, cleared it. An old app meanwhile put a new visit first, with a note that her version cannot show. Her edit deleted that visit, note and all. It was a conflict, but P4 says that a write leaves such things alone.

**Cause.** [A write to the field goes to a first row that is new](unwrapped-row-write-unseen.md), and a clearing is a delete.

**Fix.** The new row only loses the value that the field shows, which is a conflict. It gets null, or its default, or its zero if it is required. The row that Ana saw is deleted if it is still in the list. If the field shows a whole object, the delete is for her own row alone, and the new row then shows, as a second row always does after a clearing.

**Test.** `TestALateClearingDeletesNoRowThatItsAuthorNeverSaw` in `internal/shard/space/aim_test.go`.

**Cost.** Old apps see a row with no value, where they saw none.

**Review.** Its test fails without it. We cleared a sum, a text, a set, and a required enum, timestamp and reference. Each time the unseen row stayed, with its note and one conflict. A required reference is left as the empty text. We found no bug, and used no real device.
