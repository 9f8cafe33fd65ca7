# A write to a part changes another field, whose merge had read that part

**How it showed.** `TestLaws` failed in one of about 2,700 new histories, with arbitrary lens functions. One lens made a text and a sum from several fields, and the text was split. A write to one part changed the sum from 1000 to another figure.

**Cause.** The write was tracked, and took the place of the part's earlier tracked cell. In between, a racing write to the sum had read that cell to merge. Without it, the fold merged that write in another way.

**Fix.** A tracked write leaves a cell that a later contest has read, as other writes do.

**Test.** `TestATrackedWriteLeavesACellThatAContestHasRead` in `model/lens/laws_test.go`.

**Cost.** One more cell for each such race. Its author [may be told twice](reference-drops-a-cell-that-was-read.md) that its value was overwritten. Nodes and devices must upgrade together.

**Review.** The test fails without the fix. Go and TypeScript have the same condition, and agree on histories that meet it. `TestLaws` passed over 1,000 new histories with real lenses, and as many with arbitrary functions. No new case was written by hand.
