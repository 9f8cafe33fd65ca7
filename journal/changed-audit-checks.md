# The audits' rules that changed

Each was checked on the recording that had shown the mistake, except where the table says otherwise.

| Check | Before | Now | Why |
|---|---|---|---|
| The second audit, a clone's overwrite | A conflict that names the stamp must have the two edits' numbers as its sides' `value` | It must have them as that stamp in its sides' `set` | `value` is that of the conflict's first field. With seed 23215 that was a photo, and all three conflicts were there: 7/159 over 7/214, 7/163 over 7/213, and 7/177 over 7/228 |
| The second audit, a device that was put back | It may lack a forgotten edit until its next sync | It may also lack it after it is put back to a copy from before that sync, until it syncs again | [That copy never held the edit](bugs/audit-overlooks-a-second-old-copy.md). The recording is gone, so a test has its times. The test also shows that a copy from after the sync excuses nothing |
| The second audit, a device's sums and sets | They may lack colleagues' changes while the device awaits a result | They must be exact | This is stricter. A device [no longer keeps old figures](what-a-copy-holds.md) |
| The first audit, a change to an array that is now null | The result must be an array | It may stay null if an empty one would have stayed empty. An addition must still show | With seed 27109, an edit removed four of five items from an array that was null by then. No item that she had added or removed was wrong |
| The promise check, P16 | An edit with no values, or to an erased record, need not be found among the kept ones | Each rejection also needs a kept one to itself, with its subject and code | This is stricter. With seed 23208, every rejection in the spoiled space was `record_erased`, so no rule looked at them |
| The fault suite, a device's conflicts | Besides the open ones, it may list a notice of one that it lost | Also of one that it won, unless that notice says that it was settled | P12 promises that both devices can learn of a conflict, and a probe of the second audit requires it after a move |

## Failures that were the product's

**Needless conflicts in a sum.** We had put them down to a device that was put back to an old copy. With seed 27101 they came on a device that was never put back.
Its figure stayed at about 360 while its colleagues added over 100, and each figure that it typed from there was a conflict. Kept figures have gone, and no run since has had such a conflict.

**A device on a bad link did not finish in three minutes,** with `--grow --trim --sink` and seeds 27102 and 27106. With the second, it had 385 edits left and heard nothing for over two minutes, on one connection.
Each dropped connection had left a copy of its backlog in line for its subject's turn, and each copy looked for the receipt of every late edit. A waiting copy now gives way to the next, once its link has dropped.
Seed 27106 then finished in 127 s, with a larger backlog. That is one run on busy cores, and we did not measure the line itself. Late edits still drained at only about 8 a second, even on good links.

## Second reading

A model that wrote none of these changes read their diffs, ran none of the audits, and left all six as they are.
A cleared array still fails for an added or changed item, and a second old copy excuses only its own device's forgotten edit.
One slack is shared with the older rule for losers: the fault suite accepts a notice that the log once had, even if a later entry should have ended it.
