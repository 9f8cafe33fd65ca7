# A new version stalls live edits

**Found by** the run of the customer's fleet on 30 nodes, in which version 6 lands while a quarter of the devices are two weeks away.

**How it showed.** With live edits alone, the servers went from 39 cores to 82 at the moment of the publication, and the p99 of acks from 0.19 s to 7 s. Twenty seconds later it was still 1.1 s. Nothing was lost.

**The cause.** A leader's memos were right for one catalog alone, and so were a deputy's standbys. So every space of the cluster read its whole tail again in the same second, on two nodes.
That was 23% of the CPU in the profiles of those 20 s. Two weeks of edits leave tails near the size at which they are folded, and no earlier run had had those.

**The fix.** Only a step's place among the fields depends on the catalog. A space now keeps its tail, files the steps under the new fields, and makes each record's marks again when an edit first needs them.
If a new catalog has divided a field, the space begins afresh, as before.

**Not chosen.** The records' marks could be kept too, for the fields that a migration leaves alone. But a mark's meaning depends on its field's kind, its formulas and its record's parents, and a mistake there is a wrong verdict. So the first edit of each record after a publication still reads its page.

**The tests.** `TestMarksOutlastANewVersion` fails without the fix. The laws of shortcuts and of deputies already publish, roll back and amend in the midst of their histories, and compare every result with the full resolver's.

**What it gained.** In the next run on those machines, the same publication left the p99 of acks at 0.17 s, and took the servers from 36 cores to 42. That run had half as many edits in its tails, so it is no fair pair.

Old and new then ran side by side three times, on a busy machine. Each was one node of two cores, with 46 spaces whose tails a true two weeks had left, and 750 live edits a second over links of 60 ms.

| In the second of the publication | Old | New |
|---|---|---|
| The p99 of acks, which was about 155 ms before and after | 201, 196, 295 ms | 160, 167, 219 ms |
| The node's CPU seconds, which were about 0.4 before and after | 0.74, 0.71, 0.88 | 0.53, 0.54, 0.61 |

Over the ten seconds from then on, the CPU did not differ by more than the noise. A real node led over ten times as many spaces, so this shows the direction and not the size.
