# A crowd that corrects one word has a chain of conflicts

## The problem

`hot-crew-merging.yaml` has 150 devices return at once, with racing corrections to notes that merge as text. Release 0.3 rejected 9,000 to 14,000 of its 225,000 valid edits as `quota_exceeded`, and a node took 24 to 26 GB.

A write that replaced a word opened a conflict with every earlier rival for that word. Each conflict holds the whole text twice, and the text grows with each rival. So the log grew with the cube of the crew, and the unfolded log counts against the space's quota.
Forty rivals for one word had 780 conflicts.

The conflicts of one write were all alike. Each offered the text with and without the newcomer's words, and only the loser's name differed.

## The options

| Option | Result |
|---|---|
| One conflict that names all the rivals | This was the proposed design, and we did not build it. A conflict has two sides on the wire, and an SDK lists it only if its device is one of them. The SDKs of 0.2 and 0.3 would skip a list of further losers, so those would not be told. Each write would also log a stamp for every rival, which is still quadratic |
| Report only one rival | A trial gave a p99 of 8.0 s against 37.5 s. But if two people agree on a word and a third differs, one of the two is never told |
| Skip a rival who has an open conflict with another rival | Built first. Nothing was rejected, but see below |
| Infer from the claims who must have been told | Reasoned only. Somebody who cuts a word in one save and types in the next looks like a rival, but opened no conflict. The rival before her would be skipped, and never told |
| **Mark a claim once it has lost** | Chosen |
| Count only cells against the quota | It would hide the rejections, and leave the memory and the traffic |

**Open conflicts were the wrong place to look.** The leader decides most racing writes on a field's *head*, which has its cells and claims, and no conflicts. So every contested write was decided twice, the second time on the whole record.
On a busy machine that version took 120 s, where the chosen one took about 16 s. Its first form also skipped a rival only for a *later* winner. After a restore, the order of arrival is not the order of turns, and 40 rivals still had 402 to 565 conflicts.

## The rule

A replacement loses to a rival once. The mark is a spare bit of the claim's flags, which a node of release 0.3 ignores and drops. The loser is then told once more, so it needs no gate.
If every rival in the place has lost before, the newest loses again, so that the writer always has a conflict.

That is how a plain value behaves: Ana loses to Bo, and Bo to Cy. No word is removed by any of it, and for each replacement one open conflict offers the text without it.

**What it costs.** Ana hears of Bo's word, and not of Cy's. If she keeps her side, Cy's word stays until Bo or Cy settles theirs.
Replicas now look for rivals too when they derive claims, which was 22% of a node's CPU in one profile of that scenario's folding.

## A second reading

The reason for not building one conflict with many losers holds. On the wire a conflict has two sides, and the fleet's judge and the shipped SDKs all go by those. The chain leaves the wire alone.

We played 3,000 random stories on 0.3 and on the chain. In each, two to five devices replace, cut and add words offline. Each story was played plainly, with a quarter of its edits held, and with a restore and a random order of return. In plain stories, every author who was a loser on 0.3 was still one. Late writes were another matter:

| Stories in which | 0.3 | The first chain | Now |
|---|---|---|---|
| after a restore, a loser of the plain story is no loser | 45 | 302 | 0 |
| after a restore, somebody in the plain story's conflicts is in none | 27 | 35 | 0 |
| under a hold, a loser of the plain story is no loser | 454 | 455 | 0 |
| under a hold, nobody is told at all | 38 | 38 | 0 |
| a hold or a restore adds a conflict to a story that has none | 8 | 8 | 14 |

The last column was measured before the narrowing that is described below. The law in the tests holds after it too.

- **A late write made a later rival lose.** The replay in turn then dropped that conflict, but the mark stayed, so the next rival skipped her. The late write is now the loser, as it would have been in its turn. That also ends the exchanged sides that one twin story had shown.
- **Rivals need not meet as they arrive.** If Cy's correction is held, and her retyping of it is not, neither edit replaces Ana's word when it is applied. The replay found the conflict and threw it away, because a held edit that only races keeps its result from arrival. The replay's conflicts over rival words are now opened in that case too. Two twin stories had shown this, and 0.3 has it.
- **The book remembers 64 removers of a word.** If 99 people agreed on a word, 35 were not told of the next. If 98 only cut it, nobody was. Release 0.3 has the same bound. If the writer has seen none of the 64, any unseen words in that place now count.
- **A keep left the mark.** Somebody who had kept her word was not told of the next rival. A keep now clears its author's marks.

Our wrong guess was to open every conflict of the replay that is over a text. That gave needless conflicts over whole copies. In lifecycle seed 3872 it also changed a value: a held edit counts as racing only while its replay has conflicts that the record lacks, so the next release took the replay's text, which had a word that somebody had cut. We did not trace why that replay keeps the word. The narrower rule can still make a later replay count as exact. In 2,500 stories with a third of the edits held, it changed nine texts, eight of them to that of the plain story and one away from it. To count every rivalry as a race changed two, both away from it.

A third of those 2,500 stories use only four new words. In six, a loser of the plain story is none under the hold. In the two that we read, two people had typed the same word, and the plain story's loser had only added hers.

A follower derives the leader's marks in each held story of the law. A repair gave the same conflicts in 1,000 held stories, and 150 rivals who return from a restore had 149 conflicts in reverse order and 301 in a random one.

## A third reading

We played 12,000 new stories on 0.3 and on the changes above, each plainly, with a third of its edits held, and with a restore. Half of them have only four new words. In half, devices also pull between their edits, which the earlier stories never did. Two of the changes were worse than 0.3.

| Stories in which | The second reading | Now |
|---|---|---|
| under a hold, 0.3 has the plain story's words, and this code does not | 10 | 1 |
| under a hold, this code has the plain story's words, and 0.3 does not | 66 | 65 |
| after a restore, 0.3 has a conflict, and this code has none | 1 | 0 |
| after a restore, there is a conflict, and neither 0.3 nor the plain story has one | 26 | 0 |
| the same under a hold | 78 | 50 |

- **A late write's loss to a later rival kept the replay out.** A held write takes the replay's text only if it has no loss that is independent of the order of arrival. The old loss, of the later rival, was known to come from that order. With its sides exchanged it was not, so the text on arrival stood, and a word that two people had typed came once too often. That loss is now left to the replay too.
- **A conflict that one replay had closed was never opened again.** While edits return, a replay that lacks some of them may find no conflict, and close the open ones. The last replay found the rivals again, but took their conflict for a settled one. Only a settlement or an expiry now counts as that.

No text differs from that of 0.3 in a plain story or after a restore. Under a hold, 87 texts are nearer to the plain story's than those of 0.3, and 7 are further. Each of the 7 is a story with only four new words, and has an open conflict. We know of no rule that would keep the 87 without them. If a device pulls while a colleague's edit is held, the plain story is not quite the same story, so these counts are rough.

In 23 stories somebody who loses on 0.3 and in the plain story is no loser. In 22 of them she is the winner of a conflict. In the other, two people had typed the same word, and only one of them is told. The text has the same words as on 0.3.

A crowd's conflicts stay linear. Release 0.3 has 780 for 40 rivals in each of these orders.

| Rivals | 40 | 120 | 200 |
|---|---|---|---|
| Return from a restore, or are released, in order or in reverse | 39 | 119 | 199 |
| Return at random | 77 | 243 | 430 |
| Are all held, and released at random | 108 | 374 | 564 |
| Every other one is held, and released at random | 82 | 257 | 376 |

We read the changes for a keep and for more than 64 removers, and found no fault. The random stories reach neither, so only their own tests play them.

## Measured

`shapeshift fleet run lab/scenarios/hot-crew-merging.yaml` on a quiet machine of 32 cores, three runs of each commit in turn. The later commit also has the first changes to removals and restores.

| | 722a8743 | 7b5dc84c |
|---|---|---|
| Valid edits rejected | 9,187; 13,192; 14,425 | 0; 0; 0 |
| Time to synced, p99 | 73.7; 39.8; 45.1 s | 10.1; 9.5; 10.5 s |
| Conflicts | 453,000 to 462,000 | 116,000 |
| Servers' CPU | 345 to 501 s | 62 to 67 s |
| The largest process | 24 to 26 GB | 2.5 to 2.8 GB |
| Down to each device | 34 to 41 MB | 16 MB |

The target for that scenario is 3 s, so it is still missed. Each conflict and each merged text is still logged whole.

The tests are in [`rival_words_test.go`](../model/resolve/rival_words_test.go).
