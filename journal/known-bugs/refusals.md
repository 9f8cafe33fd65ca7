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
