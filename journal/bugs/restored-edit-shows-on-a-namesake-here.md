# After a restore that lost nothing, a device shows a pending edit on a namesake in its own space

**How it showed.** In the promise check's runs of restores, with seeds 9006 and 9007. A device had a pending edit to a job which had moved away, and another had taken its id. The backup had both. After the restore the device showed the edit on the second job.
The server gave it to the first.

**Cause.** There are two. `unsee` in `copies.ts` drops the edit's `gone` and `identities` at the news of a restore, while the old records stay on show until their download.
After the download, `noteNamesakes` should put those back. But it takes any record that is newer than the last restore before the edit's own for that record, made again. So once a space has been restored, it spares no later namesake at the next restore.

**Fix.** Both clients now show a pending op only on [the record that it names](positions-cannot-tell-namesakes-apart.md), and a pending child only below the parents that it names. They decide that as they read, so there is no note for a restore or a race to lose, and `noteNamesakes` has gone.
A create of a new record still shows on whichever has its id, since the server will merge the two, unless a restore has brought that one back.

**Test.** "in random stories, a pending edit shows on its own job and on no other" and the four tests before it in `js/client/test/restores.test.ts`, and `TestAPendingEditToALostRecordDoesNotShowOnAnotherWithItsID` and `TestAPendingCreateShowsOnNoRecordThatARestoreHasBroughtBack` in `client/restore_test.go`.
The two expected failures with real restores no longer showed the bug, and have been removed. The run of restores with seed 9202 had no edit on a namesake.

**Cost.** The SDK's core passes 133,000 bytes. If a create is rejected and a colleague's record has its id, the server may still apply the edits that were made on top of it to that record. The device shows those only once the feed has brought them, and [lists them as pending until then](verdict-comes-before-a-lost-record.md).

**Review.** The SDK's random stories and the other new tests fail with the fix undone. The first of the two Go tests passes on the code from before it, and fails if an op's names are ignored. The two removed tests with real restores were run again, and do not show the bug.
We then looked for ordinary edits that vanish. Three devices of two versions played 18 random stories of 150 steps on a real node, with natural keys, repeated creates, deletes and their undoing, children, items, entities, forms, relaunches and time offline. About 13,000 checks found no pending edit hidden, and no form was refused.
A store of `19ee9150` kept its pending edits on show through `adoptCluster()`. Written cases found three regressions, which are fixed: [a record with many aliases](crowded-record-hides-a-pending-edit.md), [a retry](retry-is-hidden-on-a-record-made-anew.md), and [a second create in an adopted cluster](adopted-cluster-hides-a-second-create.md).
