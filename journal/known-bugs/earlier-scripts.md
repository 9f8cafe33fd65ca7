# The scripts of earlier bugs, played again

Each earlier bug came with a script that drives the built programs, and fails while the bug is there. The scripts are not in the repository. We played them unchanged at commit 62079d1a, to see whether the fixes of release 0.4 had brought any bug back.

| Scripts | Number | Pass | Do not pass |
|---|---|---|---|
| The bugs of 0.3 | 43 | 43 | |
| The bugs of 0.2, five of them with a build of 0.1 | 154 | 152 | Two, by an adopted rule |
| Older findings | 41 | 41 | |

## Outcomes that have changed

We also played 140 of the 154 on release 0.3, and compared the last lines that they print. The other 14 are about hangs, load and disks. Apart from ids, times and amounts of traffic, these differ.

| Script | On 0.3 | Now | The rule |
|---|---|---|---|
| `forbidden-increment-is-never-retried.mjs` | The sum is 5 | **It fails.** The sum is 3, and the addition of 2 is in `db.rejected` as `forbidden`. We played `retry()`, which gives 5 | [What may have been entered again is not retried unasked](devices.md). She added to the same sum after her first addition had left the screen. [A test](../../lab/bugs/regained-access.test.js) has the story |
| `erased-photo-stays-in-an-adopted-store.mjs` | The photo is erased | **It stops at the erasure,** which is refused with the reason and the remedy. A copy of the script that passes `--now` finds the photo gone from the store | [For the retention after a restore, an erasure that can take children or files needs `now`](commands.md) |
| `second-save-undoes-a-colleagues-removal.mjs` | Cy returns to the crew, with conflicts | Cy stays off it, with none | [A second save makes only what it adds to the first](forms.md) |
| `renamed-map-key-loses-hidden-fields.mjs` | The two devices list three conflicts and rejections | They list two | Probably [the leader's conflict over a removal of hidden values](removals.md), which replaced the clients' guesses. This was not traced |
| `restore-undoes-the-reordering-of-a-list.mjs` | The order is lost, with a conflict | The order is kept, with none | [A returning edit waits for what its author had](returns.md) |

`closed-tabs-last-edit-stays-unsent.mjs` passes. Its one run on 0.3 said nothing, since the browser had stored no edit.

## One regression

`erased-photo-stays-in-an-adopted-store.mjs` at first stopped earlier still: its replacement node would not start on the old cluster's file store. The script follows the guides of 0.3, and no adopted rule asked for that. [The refusal has moved to the first migration](../former-stores-and-founding.md#founding-a-cluster-unasked). We had expected the script to pass then, and only then met the rule about `now`.

## The script of S18 passes only through `recount`

`s18-two-recounts-count-as-withdrawals.mjs` has two devices that each see 500 and count 300. It calls `recount` if the SDK has that, and otherwise `update`. So it calls `update` on 0.3 and `recount` now, and gets 300 with no conflict.
A copy that calls `update` still gets 100, and nobody is told. An app that has not been changed therefore behaves as before. [The proof](forms.md) is that two withdrawals of 200 make the same calls.

## What this does not show

- Only some were played again at commit 8304880d, where they pass: the 43, `one-killed-node-stops-the-cluster.mjs` and `overload-stops-all-verdicts.mjs`.
- The first checker of what release 0.1 stored fails alike on 0.3 and at commit 02859cc4, with 3,232 differences in 1,939 values. It lacks [the intended differences](../../lab/released/README.md#the-intended-differences) that its successor in the repository allows. The counts of all four of its runs are equal on both, and 0.3 also prints each of the 48 differences that we printed for the newer commit. The rest were not compared, and it was not run again, because another program held one of its ports.
