# Amendments and moves

The ways are: 1, fixed; 2, refused or made a conflict at the time, with the work kept; 3, the information exists nowhere.

| | Bug | Way | How | Test |
|---|---|---|---|---|
| S21 | An HTTP save across an amendment writes what it sent back | 1 and 2 | [The cursor has the revision](../revision-in-cursors.md). One that lacks it is refused if that matters. With no cursor and no base, see the proof there | [saves-across-an-amendment](../../lab/bugs/saves-across-an-amendment.test.js) |
| S23 | An amendment leaves values on a former entity | 2 | [Refused unless forced](../refusing-amendments.md), which has the proof | [amendments](../../lab/bugs/amendments.test.js), [stranded_test.go](../../internal/edge/api/stranded_test.go) |
| S24 | It does not repair a copied entity | 2 | The same | [amendments](../../lab/bugs/amendments.test.js) |
| S36 | A job of over 32 MiB shows without some children | 2 | [Refused as `too_large`](../refusing-moves.md) | [large-moves](../../lab/bugs/large-moves.test.js) |
| S40 | Held edits are released out of order after a move | 2 | [Refused as `rule_undecided`](../refusing-moves.md) | [moves-and-held-edits](../../lab/bugs/moves-and-held-edits.test.js) |
| S41 | A moved record's history lacks its former edits | 1 | [Each space serves its part](../history-across-spaces.md) | [history-of-a-moved-record](../../lab/bugs/history-of-a-moved-record.test.js), [move_history_test.go](../../internal/edge/api/move_history_test.go) |
| N8 | A wrong lens looks clean to CI's token | 1 | The command prints generated examples, and says that real ones are withheld. They are made from the schema alone | [check-with-a-token](../../lab/bugs/check-with-a-token.test.js) |
| N14 | An edit that was applied is rejected as `writer_forgotten`, and a retry applies it again | 2 | The rejection says that a retry may count twice. See below | [inherited_test.go](../../internal/shard/decide/inherited_test.go) |
| New | After `rollback --amend`, a figure that was typed over a wrong sum was not noticed | 1 | Such a rollback counts as an amendment | [amendments](../../lab/bugs/amendments.test.js) |

## Why N14 cannot be counted once

The server has a receipt that says that Ana had edit 2 of some writer applied, and its log no longer has that edit. Bo now sends edit 2 of the same writer, under the same device's name.
Either Ana's tablet was put back to a backup and Bo has signed in, or Ana had guessed the numbers of Bo's tablet and sent something else. The receipt is the same in both cases, and nothing proves a device's name.
To skip the edit in the first case lets anybody who may write make [another's edits vanish](../bugs/forged-receipt-skips-anothers-edit.md) in the second. A record's own history has the op's key for a while, but can be forged in the same way.
A stored digest of every edit would tell them apart, at a row for each edit where most have none, and not for the receipts that exist.

So the edit is rejected and stays on the device, and it has counted once. No client retries it unasked. Its reason, which apps show beside their button, now says that a retry may count twice, and so do both clients' comments on `retry`.
The test plays a sum to the end: 15 after the rejection, and 20 after a retry.

## A second reading

**Played on 0.3 and on 0.4.**

- Sums across `amend` and `rollback --amend`, with late devices, new figures and increments. The two commands now end alike. A sum that 0.3 had already left wrong stays so after the upgrade, and the changelog says to check those.
- Saves of an array with each kind of cursor, read before and after an amendment, also across a move and a restore, and a save of an entity.
- The time that a rollback takes with 200,000 records.

**Played on 0.4, or beside 0.3.**

- A cluster with one node of 0.4 and two of 0.3, and 48 saves that were read and written through either. None wrote a wrong figure. Those that had been read before the amendment and lost their revision at a node of 0.3 were applied rightly, or refused and kept.
- A former space's history after a late edit, a cut-off, a second move, a restore, a quarantine, and the erasure of the job, of a child and of a field. It never had a value that the space's own log lacked, nor named a space beyond the next. Tokens for other spaces were refused.

**Found and mended.** Each has a test that failed first.

| Bug | Now |
|---|---|
| A refused amendment also stopped its rollback, and any search delayed it | [The version is withdrawn first](../refusing-amendments.md#a-rollback-does-not-wait) |
| A save of an array that was read after an amendment, with a cursor of 0.3, was refused although 0.3 applies it rightly | [It is refused only if it may depend on the wrong lens](../revision-in-cursors.md#a-cursor-that-names-no-revision) |
| A restore did not wait for the repairs of a rollback that amends, and reported success while reads could be wrong | It waits, as for an amendment: [repair_test.go](../../internal/services/repair/repair_test.go) |
| The repair after an amendment closed an open conflict over a `position` field, if its collection had since been embedded. Writes to a list's order never conflict, and the repair applied that to the time before the list | A history is decided by what was a list in its own time: [repair_test.go](../../model/resolve/repair_test.go) |

**Changed tests.** We read each test that the refusal of moves had changed.

- A held text and a held photo that follow their record had lost their stories. Both are back, in [held_moves_test.go](../../internal/edge/api/held_moves_test.go).
- The lifecycle check had accepted `rule_undecided` for any job on which a rule might ever have held an edit. The edit that the refusal names must now be one to that family, and still be held. If it has just been decided, the move is asked for again and must not name it twice. With a bug planted that went on refusing after the release, the check failed on 8 moves.
- The judge of clashes still accepts a kept edit to the job that has since been decided. The lifecycle check covers that.
- With a bug planted, or on 0.3, we saw these fail: the refusals of amendments, the cursors of each kind and release, the history after an erasure and after its copy has expired, and N14's test.

**N14** stays closed in the second way. We looked for a way to count the retry once, by the op's key in the record's history. That helps only while the history has outlived the log, so the warning would be needed all the same.
A retry that somebody asks for still counts twice. The SDK's guide had promised that a retry takes effect only once, and now states the exception.
