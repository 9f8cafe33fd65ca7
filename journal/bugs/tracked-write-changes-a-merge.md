# A write to a part changes another field, whose merge had read that part

**How it showed.** `TestLaws` failed in one of about 2,700 new histories, with arbitrary lens functions. One lens made a text and a sum from several fields, and the text was split. A write to one part changed the sum from 1000 to another figure.

**Cause.** The write was tracked, and took the place of the part's earlier tracked cell. In between, a racing write to the sum had read that cell to merge. Without it, the fold merged that write in another way.

**Fix.** A tracked write leaves a cell that a later contest has read, as other writes do.

**Test.** `TestATrackedWriteLeavesACellThatAContestHasRead` in `model/lens/laws_test.go`.

**Cost.** One more cell for each such race. Nodes and devices must upgrade together.
