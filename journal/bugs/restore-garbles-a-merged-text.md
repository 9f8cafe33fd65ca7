# A restore garbles a merged text

**Found by** an independent test of backups and restores.

**How it showed.** Ana adds "Valve 3 is safe.", and Bo inserts "not". If Bo reconnected first after a restore, the text read "not Valve 3 is safe."

**Cause.** Bo's word was put into a text that lacked its neighbours, and Ana's sentence was then merged as a rival.

**Fix.** The replay, which is [that of the lost change inside a map](restore-loses-a-change-inside-a-map-or-array.md). It also ends the known issue in which the removal of one copy of a word kept out both.

**Test.** `TestALostHistoryReturnsAsItWasInAnyOrder`, and `TestARemovalKeepsOutOnlyOneOfTwoCopiesThatOneEditAdded`, which used to demand that known issue.

**Cost.** That of the replay.
