# Two Go apps that added a removed entry again each took its old sum away

**Who found it.** An independent test of the fix to [entries that are put back](go-entry-that-is-put-back-is-written-whole.md), by a model. That fix caused it, and no release had it in Go.

**How it showed.** A part whose quantity was 10 had been removed. Two offline devices each added it again under its id, with the quantity 3. The total was -4, with a conflict. Release 0.4 gave 3.

**Cause.** The fix updates the entry with what differs from the removed one. An update of a sum adds the difference, so each device sent -7, from a figure that neither had shown.

**Fix.** A figure that differs from the removed entry's is a recount, as in release 0.4. An equal figure is still not written.

**Test.** `TestTwoWhoAddARemovedEntryAgainDoNotBothTakeAwayItsOldSum` in [put_back_test.go](../../client/put_back_test.go).

**Cost.** If a colleague's addition arrives first, unseen, the recount replaces it, with a conflict. Release 0.4 did the same.

**What is open.** The SDK gives -4, as it did in release 0.4: `lab/open/native/sdk-takes-a-removed-entrys-sum-away-twice.mjs`. `OpBuilder.arrive` would have to leave out the base of a removed entry's sums, and the core's size guard has no room for that.

**Review.** Another model had a Go device remove an entry and add it again with the same figure, another, 0 and null, before and after a colleague's addition. The addition counted, or had a conflict, every time.
