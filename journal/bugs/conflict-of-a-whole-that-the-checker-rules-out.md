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

**Cause.** The server was wrong, and the reference follows the specification. Bo's address is a tracked text, because Ana's first postcode holds the separator. To test whether such a text's change stands, section 7.1 folds the cells before it too.
Ana's second postcode met so many cells that its conflict was chained, and section 7.3 gives those conflicts all the cells as their context. But `pass.losses` in `model/lens/losers.go` summed up the earlier cells, and put the loser alone in front of that summary.
So `Translator.stands` found no cell before the address, and gave another answer than for a listed conflict. No value differs, and Bo had already been told twice that his address had lost. Ana's postcode does replace a piece of it, so the conflict is needless but not untrue.

**Fix.** A tracked loser now has the summary of the cells before it in front of it, on the server and in the SDK, which had the same mistake. The pass keeps one summary in 32 already, so the chain is not folded again. The checker is unchanged.

**Test.** `TestAChainedConflictSparesATrackedWholeAsAListedOneDoes` in `lab/history/reference/parts_test.go` has the record's writes, cut down to seven. So has "a tracked whole is not lost again" in `js/client/test/chains.test.ts`.

**Cost.** To read a chained conflict folds up to 31 more cells for each tracked loser. Nothing that is stored has changed.

**Review.** The run that first showed it now passes with seed 9900: 19,326 edits, 155 moves and 12 faults on nodes. Such runs are not deterministic, so the reduced test is the better evidence.
We read both changes. Each puts the summary before the loser and leaves the context after it as it was, and only for a tracked loser, so no other conflict can change. No new cases were built.
