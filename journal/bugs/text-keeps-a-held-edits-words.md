# A text kept the words of a held edit that was never applied

**Found by** a review of the fix for [rejected edits](one-value-keeps-a-rejected-edit.md).

**How it showed.** Ana changed "open" to "open approved", which a broken rule held, and then to "open approved today". The record said "approved", with no conflict.

**Cause.** Held edits were left out of the doubt, since most are applied in the end, and nothing looked again at one that was not.

**Fix.** The text is in doubt at once. The note of its op names the held ops under it, and the conflict closes when the last of those is applied. We did not leave that to the replay of a late write, which covers neither items nor a conflict over two fields.

By reading, a text that is itself held, retried or from before a restore is still not doubted.

**Test.** `TestATextOnTopOfHeldEditsIsInDoubtUntilAllAreApplied` in [refused_test.go](../../model/resolve/refused_test.go).

**Cost.** Its author lists a conflict for as long as the rule is broken. If a node of release 0.2 applies the held edit, that stays open until she settles it.
