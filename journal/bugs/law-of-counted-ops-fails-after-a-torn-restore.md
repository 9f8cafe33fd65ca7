# The law that each op counts once failed in about one run of twenty

**Who found it.** A run of `TestEachOpCountsOnceOnTheRecordThatItsAuthorMeant` on a crowded machine, beside fixes to restores. Its seed fixes the choices, but not the timing.

**How it showed.** We then played it 48 times on that day's code and 60 times on `b8a5b860`, at load averages near 100. It failed 3 times and twice. With the first, the six failures are of three kinds. All came after the game's torn restore, in which each shard goes back to a moment of its own, as in an unsafe recovery.

| Kind | Seen | What it is |
|---|---|---|
| An op counted, although its device lists its edit as rejected | 3, one on the older code | The judge's, see below |
| Ops ended on another record with the same id | 2, both on the newer code | A regression of [the fix for a child of a job that moved twice](child-of-a-job-that-moved-twice-is-stranded.md), which has been mended |
| An op was acknowledged twice, and did not count | 1, on the older code | The product's, and not traced |

**The first kind.** An edit of two ops was applied, and its records were moved apart. The recovery kept one op and lost the other. [The lost one is then sent to its record alone](../half-lost-moves.md#half-of-an-edit), where it can be refused, for instance because its id has been taken.
The device lists the edit, a retry counts the surviving op once, and nothing is lost. But the judge demanded that a rejected edit has no effect. No fix to the product can give that: the surviving op is in the recovered state, and later edits rest on it. We read this from the verdicts, and then made it happen in `TestATornEditWhoseLostHalfIsRefusedIsListedAndCountsOnce`.

The judge now restores the same shards into another cluster, and reads the records' histories there. It lets an op of a rejected edit count only if it is there, and its edit had another op. The guide to moves says so too.
Our first version read the game's own cluster just after its restore. That cluster was still mending its moves, so records left under the reader, and it failed 3 of about 25 runs.

One of those runs also ended while an edit was still held for a missing record. The game waited only for edits that a rule held. We had it wait until no release is due, and took that back, because it often outlasted the game's two minutes.
With seeds 11 to 16, `/debug/due` still named a space's held edits after 25 s in three games of six, and in three of six with the nodes of `b8a5b860`. We first took that for an edit that is never released, and then for a missed wake-up, but polling changed nothing. A trace showed the cause: an edit whose awaited record has left is tried once a second for a minute, by design, and counts as due meanwhile. The game can still fail in that way.

A later run had a fourth kind, once in about 60. A device had retried a held edit twice. Both of its ops counted once, but the device's last verdict was `parted`. Presumably one kept copy was released and a later one was judged again.

**The third kind, as far as we got.** The nodes' logs were kept. The device's seventh edit in one space had followed its job to another, and its ninth was decided at home. The recovery kept the ninth and lost the seventh. When that returned, the job's space rejected it, under a rule that had since been published, and kept it. But the device heard `applied`.
Our guess was that its own space, which had passed that number, answered a repeat from its own receipts. Eight directed stories of that shape, with and without a lost answer and later edits to the same job, all told the device rightly. So that guess is wrong or incomplete. The real run also had an `overtaken` edit just before it.

**Review.** A second reader, a model, agrees that the surviving half cannot be taken back, since it was confirmed and others may have built on it. The device could still be told that its edit was partly applied. An op that counts twice still fails the law.
But the judge excused more than it said. It searched all of a history's answer, which also lists the edits that were *rejected*. In 7 games it so excused 27 ops, of which 13 had no other excuse, and each of those would have passed if it had wrongly counted. It now leaves that list out. In 15 more games it excused none, and they passed.
Two faults remain. It would excuse a rejected edit of which both ops survived. And it does not read a record's former spaces, so it missed 84 of 846 survivors, and can still fail for the first kind.
A sixteenth game, of seed 1 on a crowded machine, ran out of time in its last syncs, before anything was judged. Seven of the others took about 90 s, and the rest 30 s. In 3 of 5 more games, the new wait was still for a release of held edits when we stopped it after 20 s. That wait may last three minutes, but the cluster's context in the test ends after two. Why the release takes so long was not traced.

**How it ended.** The third kind was [a receipt that replaced its neighbour's](rejected-edit-is-answered-applied-after-a-torn-restore.md), and the fourth fits [the retry of a released edit](retry-of-a-released-edit-is-rejected-as-parted.md). Both are fixed.
The judge now finds the survivors from each record's total, as the one subset of its random amounts that gives it. Histories could never have done that, since the space that had an op's history may be the one that was put back. It excuses an op only if its sibling did not survive, which is stricter than before: 0 to 7 ops in a game, where it had marked about 60.
It also no longer waits for releases. It reads the server, syncs and reads the devices, and reads the server again, until the two readings agree, and judges that moment once.
The game then passed 80 times in a row, four at a time on eight shared cores at load averages near 100. Just before, five games had run out of their two minutes while nine builds began on those cores.

**Review of the new judge.** A second model found it stricter than the old one. It still lets a surviving half whose edit is rejected count or not, so it would miss the loss of such a half. Two subsets of amounts can have the same total, and both are then taken for survivors. In 9 more games, which passed, a record had up to 23 ops, and each total had exactly one subset.
