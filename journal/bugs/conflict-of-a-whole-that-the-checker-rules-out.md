# The server tells of a conflict between a whole and a part that the checker rules out

**How it showed.** `shapeshift fleet faults --moves --nodes 3 --faults 12 --rate 600 --runs 1 --seed 9900` failed P12 on one conflict, of 12,703. The job `j26` had these writes in turn:

| Author | Version | Write | Had seen the whole |
|---|---|---|---|
| Ana | 2 | `postcode` to `35560, wip ` | It came later |
| Bo | 1 | `address` to `open, 10445, 41176, 36851`, with no base | |
| Cy | 4 | `site.street` | No |
| Di | 4 | `district`, then `site.city`, and then `site.city` and `site.street` | No |
| Ana | 2 | `postcode`, with her first as its base | No |

The server said that Bo's address had lost to Ana's second postcode. The reference allows no conflict of those two edits at all. It lets that postcode conflict only with two writes from before the address, though it lets the address lose to many later ones.

**Cause.** The server is wrong, and the reference follows the specification. Bo's address is a tracked text, because Ana's first postcode holds the separator. To test whether such a text's change stands, section 7.1 folds the cells before it too.
Ana's second postcode met so many cells that its conflict was chained, and section 7.3 gives those conflicts all the cells as their context. But `pass.losses` in `model/lens/losers.go` sums up the earlier cells, and puts the loser alone in front of that summary.
So `Translator.stands` finds no cell before the address, and gives another answer than for a listed conflict. No value differs, and Bo had already been told twice that his address had lost. Ana's postcode does replace a piece of it, so the conflict is needless but not untrue.

**Fix.** None yet. The record's writes were replayed alone and cut down to seven, which show the conflict only if it is chained. Two trials each made that case pass: to give the overwrite all the cells, and to give it those up to the loser in front of the summary.
Neither was kept, since both fold the chain again for each loser, which the summary is there to avoid, and neither was run against the other tests. A fix should put the point before a tracked loser in front of it.

**Test.** `TestAChainedConflictSparesATrackedWholeAsAListedOneDoes` in `lab/history/reference/known_test.go` is expected to fail. The checker is unchanged, so the recorded history still fails.

**Cost.** None.
