# An unwrapped sum read 5 where it should have read 7

**How it showed.** Ana, offline, put 5 in an empty field that shows a list's first item, and then made it 7. Her first edit was rejected, and the second [made the row](write-after-rejected-first-row.md), with 2. When she retried the first, the field read 5, and nobody was told. An ordinary field read 7. If the first edit was held it also read 5, with a conflict. And if the job had moved, the second edit was still rejected.

**Cause.** The first write is a create, which has no base, and so replaces what it finds. The second no longer waited for it. The server made the row only if the job was in the same space.

**Fix.** A create of a first item that is retried, or was held, merges from null if the row is there by then. An update waits, as it used to, if a held edit would create its row. A create that the server makes follows the job, as any other does.

**Test.** `TestAFirstRowThatComesLateMergesWithWhatWasWrittenSince` and `TestAWriteAfterARejectedFirstRowFollowsItsParent` in `internal/shard/space/aim_test.go`.

**Cost.** None. Two devices that each fill in the empty field still have a conflict, and not a sum.

**Review.** A second reader added a third write, a colleague's addition, and a second retry by somebody else, in each combination, for a held first edit and a refused one. The sum always ended as an ordinary field did, and was never counted twice.
