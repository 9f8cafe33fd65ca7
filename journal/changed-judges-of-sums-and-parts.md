# The judges of sums, parts and rival words

The fixes since release 0.2 added three kinds of conflict: over two recounts of a sum, over a word that two people replace, and over a text whose pieces have shifted.
Their authors changed the judges to allow these. A model that wrote none of the changes read them, and asked two things of each.
Was the old check wrong, by what the users meant? Can the new one pass a loss, a wrong value or an untold loser that the old one caught?

The changes had good reasons, but three checks could now pass an untold loser. Each has been tightened. The tighter checks found no fault in the product.

## What was too loose

| Check | Why it had changed | What could pass | It now wants |
|---|---|---|---|
| `lab/judge`, a doubt about a recount or a cut text | Two who type 12 over 500 do not mean -476. A cut text can hold a rejected word, as one that merges can | Bo replaces Ana's city, and the conflict names Bo on both sides, so Ana is not told. The judge accepted any conflict of his that had her value. It had caught this only because it allowed him no doubt | A doubt tells nobody but its author |
| The same | | A needless doubt about a device's increment that overdraws a sum | A device's increment is never a recount |
| The audit's `mayHaveShifted` | Once pieces have shifted, a merge by position changes the wrong one, so a write may stay whole | The write drops a colleague's piece with no conflict. The audit required one only if she had written that part by itself, and not if she had written the whole text | Whoever added a piece through the whole text is told too |
| `twins.test.js`, conflicts with no `fields` | A delete hides no work in an item that has been removed again | A conflict over a delete that hides work on an item has no `fields` even if the item still exists. All such losers were left out | One is left out only if the story removes an item of that job |

These faults were planted:

- **The judge.** Both cases of `TestADoubtDoesNotTellAColleague` and the increment of `TestOnlyATypedFigureThatOverdrawsASumMayBeARecount` were caught by the judge of 0.2, passed the changed one, and are caught now.
- **The audit.** Two authors each rewrite "Ash / York / UK" with one to three of five words. The second text stays whole and drops a new word of the first, with no conflict.
  Of 3,230 such pairs, the audit of 0.2 caught 1,294, and the changed one 180. It now catches all. `probes/checker.test.js` has one of them.
- **The twins.** The disturbed playing's conflicts with no `fields` were dropped as they were read, which the changed filter cannot notice. Of six batches of 20 stories with moves, two now fail.

The product passed the tighter checks in every run:

| Check | Runs |
|---|---|
| The judge | Three each of `TestShortRun` and of the fleet's merging storm, rollback and unknown schema. The tests of `lab/history` once |
| The audit | Eight short audits, on seeds 1 to 6. In the six that were checked both ways, the new rule required 227 more conflicts, and each was there |
| The twins | Seed 1 three times, and seeds 2 and 3 once |

## The laws about rival words

"Valve is safe unsafe" is what neither author meant, so the old laws were wrong to forbid a conflict. Both `allowRivals` only allow conflicts. The values and the required conflicts are as before.
Five faults were planted in `reportRivalWords`, one at a time, and played on the default seeds.

| Fault | The laws | The vectors |
|---|---|---|
| An addition beside a word that somebody else has cut counts as a replacement | Caught | Not run |
| The conflict names the winner as its loser | Caught | Not run |
| There is no conflict | Missed | Caught |
| The lost side is another text | Missed | Caught |
| Any unseen word of somebody who has cut the word counts as a replacement | Missed | Missed |

So only `doubts.yaml` holds the server to this conflict, of the checks that were run. The last fault can add only needless conflicts. The laws do not know where a word stands, and were left as they are.

## What stands

These were read, and no fault was planted for them.

| Change | Verdict |
|---|---|
| The judge takes conflicts after fields | Sound. All that the fields pass on is which figures may be recounts |
| The audit's `cutsLike` | Sound, but no longer independent, since it follows the product's rule. It allows several cuts only if the number of pieces has changed. An unopposed text must still read as it was written |
| The audit's pending text shows other people's parts | The old model required that a colleague's part be hidden. The new one accepts both views from an app that is older than the lens, since a read does not say which versions its device knew. So it would not notice if that bug came back |
| `hidden-keeps.ts` accepts the value that a kept conflict offered | Sound. The user chose that very value, and the test requires the finding for another |
| The short run of ordinary use | Stricter: every topic counts, and closes, deletes and restores are played |
| The second audit's test passes on its loader | No expectation has changed |
| The twins' steps each write another `gate` | Sound, since nobody loses by an equal figure. Equal writes are now played only on `stock` |
| `rules.yaml`, an item that changes parents | The old vector let a move escape the rule on deletes. The new one has a refused and an allowed move. No other vector's expectation has changed |
| `TestAnAmendmentOpensASettledConflictThatItWidens` | The old one required that an amendment of the address undo a kept status. The new one is as exact |
| `bounds_test.go` | Stricter. It has exact counts below the bound and above it |
| Two copies of a word in a returning edit | The old test recorded a bug. The new one wants the same text and conflicts in six orders |
| Seeds 41186 and 60993 are no longer expected to fail | This proves no fix. A new conflict changes what the players keep, so they may now play other histories |

## What is still loose

These are reasoned, and were not planted.

- The judge allows a conflict over a recount, and never requires it. Its threshold of 10 is the product's own.
- Its `hasWon` counts a doubt too. So an edit that recounts one sum could clear another unseen, with no further conflict.
- The audit does not require a conflict for a piece that a whole write brings back, or for one that was written before the lens.
- The twins still excuse a delete that hides work on one item, if the story removes another item of that job.

## What was not read

`lab/history` has not changed. The new tests in `cuts_test.go`, `turns_test.go`, `shown_test.go` and both `known_test.go` were not read, nor the new vectors in `recut.yaml` and `disputes.yaml`.
Nor were the changed tests in `client`, `internal/ops/revert`, `model/pending` and `js/client`. Seed 80001 of ordinary use and the twin story that had failed were not replayed.
The long audits and the full fault suite were not run under the tighter rules, and nobody else has read those rules.

## A missed null is no share of a sum

`TestShortRun` failed in 2 of 33 runs, because a typed figure had taken a sum below zero with no conflict. In the failure that gave figures, its author had missed only a null, which two later writes had replaced.
A null has no share in the total, and nor has any write before it. So the judge now requires this conflict only for a missed write after the last null. That is reasoned from one message, since ten reduced stories did not show the failure. The judge is looser by it: it would not notice a missing conflict where an unseen clearing alone explains the overdraft.
