# Needless conflicts in ordinary use

## The problem

The limit is 10 in 10,000 saves. Twenty runs of `make ordinary` (seeds 41001 to 41020) had 136 in 200,960 saves, or 6.8, but one seed had 12.9. At that mean, chance alone fails about one run in twelve.

## What they were

A script sorted the traces, and a model read some of each kind. So the classes are model-labelled.

| Count | Cause | What was done |
|---|---|---|
| 27 | A whole copy put two items back in the order that a colleague had changed | Nothing. A stale copy sends the same bytes |
| 14 | A whole copy moved a colleague's item again, and undid nothing of her drag | No conflict now, if that was the item's only reordering |
| 29 | The dispatcher lost to a delete | The judge did not know of her permits. [It does now](changed-grounds-for-conflicts.md) |
| 9 | An open conflict went with its item to another job | The judge took it for a new one, and no longer does |
| 11 | A retried note, on top of which its author had typed | Nothing |
| 5 | A doubt about a sum. The three that were read came from stale JSON forms in the Go client | Not traced |
| 41 | Others, 34 of them about items | Not traced. Several that were read are about items that had moved between jobs |

## Options for a copy that reorders

| Option | Result |
|---|---|
| Any move of an item that a colleague has placed is a conflict | This was the rule. |
| Only if it undoes her drag wholly | Not built. Bo makes ABCD into DABC, and Ana drags A to the end of her stale copy. BCDA keeps one of his pairs, so he would lose his order in silence. |
| Only if it undoes some of her last drag | Not enough. If she drags an item to the top and then partly back, a copy from before both undoes nothing of the last. |
| The same, if the item has had only one drag | Chosen. It takes one flag in a placement. |
| Take a later change that the copy repeats as proof of its age | Not built. The same tick can be made twice by chance. |

The first guess was that the dispatcher's conflicts were the product's, since the traces showed no work of hers but the create.

## A create that changes nothing

The opposite mistake was found at the same time. A delete looked only at claims, and a second create that repeats the values on show leaves none. So it was a conflict if it arrived after the delete, and vanished in silence if it arrived before.
That had been put down to the judge of the fault suite (seed 41071), which was right. A record now remembers its creates. The leader's shortcut for deletes had the same gap, for a create with no writes.
At first a retried delete also lost to the empty create that it had been waiting for, which broke six tests. So a repeated delete is taken to know that its record exists.

One expectation changed with that. In `TestHistoryShowsWhatWasOverwritten`, Bo's program gives no `seen`, and deletes a record in which all of Ana's values have been replaced. The test expected four conflicts, and now expects those and a fifth, for her create.
The fifth has no fields, and its `work` reads as an update that sets nothing. It follows the rule, but tells Ana little.

The second of two equal moves of an item had the same gap (season 51008.2): it changed nothing, so it left no claim. Any other op that can be applied and change nothing deserves the same question.

## Afterwards

Seeds 51001 to 51007 had 58 in 70,336 saves before these changes, or 8.2 in 10,000. Seeds 51008 to 51013 had 21 in 60,288 with them, or 3.5, and none had over 5.
Most of that is the judge's: by the table, the change to the product is worth at most 0.7. It was not measured by itself.
