# A typed figure does not race the figure that a record was created with

**Who found it.** The fault suite, in CI on a very busy machine, once its judge wanted [a backlog's last figure](a-backlogs-conflict-offers-its-first-figure.md). A model traced it while it tested that fix.

**How it showed.** Two runs failed P12 with "have each given jobs.kilos a figure, both count as differences, and there is no conflict". In all five cases the rival was the record's first create. Ana creates a job with 500. Bo, who is offline, creates it too with 300, and corrects that to 310. The sum is 810, and the conflict still offered 300.
A worse case followed from the same cause. If Ana had also added 1, and Bo's create gave no figure, the 300 that he then typed made 801 with no conflict at all.

**The cause.** The judge was right. A figure races the last one that is marked in the field's book, and a first create passes through no book, so it left no mark. The second create was doubted on another ground, which no later figure takes over.

**The fix.** If no mark decides it, a typed figure races a colleague's create that its author had not seen, provided that this gave the sum another value than its default. Nothing new is stored.

| Option | Outcome |
|---|---|
| Excuse a first create in the judge of the fault suite, as that of the resolver's laws did | It hides both cases. That excuse is now gone from the laws too |
| Mark every create | By reasoning, each created record with a sum would need a book |
| Have a later figure take over any doubt | By reasoning, it leaves the silent case |

**The tests** are the last group of `spec/vectors/lenses/sums.yaml`. A vector in `doubts.yaml` had demanded that the correction of a second create leave the conflict over its first figure. It now demands that the one open conflict offers the correction.
Seeds 9700000 to 9701199 of the law of a record's life break the same laws before and after.

**Review.** A second model played the first story with the TypeScript SDK on a real node. The one conflict over the sum offered 310, and another over the title stayed open. It also tried eight stories on the resolver, among them a third creator, two sums, an increment, and a history that had expired. It saw no wrong total, and no race without a conflict.
The conflict over a first figure stays beside the new one if it offers a second sum too, or if a colleague's figure came between, as the specification says. The replaced vector is as strict as the old one, since it fixes both sides and the number of open conflicts.
