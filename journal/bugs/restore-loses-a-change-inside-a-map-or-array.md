# A restore loses a change inside a map or an array

**Found by** an independent test of backups and restores.

**How it showed.** Ana adds "live cable" to an array, and Bo then adds "dog". If Bo reconnected first after a restore, both edits were applied, but "live cable" was gone with no conflict.

**Cause.** Bo's write was merged without Ana's, as if hers had been rejected. Hers then gave way whole to his, in silence, since he had seen it.

**Fix.** A late write that meets a later claim has its field's writes replayed in turn, and the field takes that value. Only the steps that are out of turn are decided again. The later claims move to the new value. Where a replay cannot be trusted, a change that a later op had built on is a conflict. [The specification](../../spec/server.md#9-late-ops-and-settlements) has the cases.

Two tries failed the random laws. To replay every held op changed the result of plain races, and to report every inexact replay of a text gave 25 needless conflicts in 6,000 histories.

**Test.** `TestALostHistoryReturnsAsItWasInAnyOrder` and its neighbours in `model/resolve/turns_test.go`.

**Cost.** Such a write reads its record's whole history, and decides up to 128 writes again. That was not measured. Other writes cost the same. The judge of `TestEveryEditDoesWhatItsAuthorMeantWhateverBefallsIt` goes by the order of arrival, and objects to about one replay in 1,000 histories beyond those that CI plays.
