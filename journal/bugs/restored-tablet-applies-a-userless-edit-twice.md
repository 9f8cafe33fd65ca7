# After the upgrade, a restored tablet's edit from before sign-in overwrote a correction

**Found by** an independent test of recent fixes.

**How it showed.** Bo sent such an edit to release 0.2, and the office corrected its title. The server was upgraded, the tablet was put back to a backup, and Ana signed in. The first title returned.

**Cause.** Release 0.2 does not [note a device's users](restored-tablet-applies-an-edit-twice.md), and the clients' own search had been removed.

**Fix.** A leader indexes a space's writers in memory, and so finds a writer's receipts under any subject. [The log says whether they count](forged-receipt-skips-anothers-edit.md). No stored format changes. A `forbidden` edit of release 0.2 is decided again, since anybody can leave such a receipt.

**Test.** [inherited_test.go](../../internal/shard/decide/inherited_test.go).

**Cost.** The first new writer after a leader has dropped a space's memos reads all of its writers' rows. The index takes about 16 bytes for each. Neither was measured.
