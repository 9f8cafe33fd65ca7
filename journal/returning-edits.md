# Edits that return after a restore

## The problem

In the first core a restore lost every edit after the backup. The TypeScript SDK set its own aside for the app to send again, which few apps would do, and in any order. Devices also kept conflicts from the lost history, and keeping one wrote a bad script's damage back.

Now a device sends every edit that it still has, under its own number and with its former positions. Receipts and the keys of ops make each count once, and an op that was first applied later stands. `restore --set-aside` is for the restore that is meant to undo those edits.

## Which op is the later

The plan was that positions rise across a restore too, so that one number orders all ops. The resolver's tests did that, and nothing in the real shards did. The first test on real nodes showed it: if Bo's later write returned first, it took position 2, and Ana's earlier one then won.

| Option | Why it lost |
|---|---|
| Each log jumps by 2^32 for each restore, as the model has it | A position times 4,096 must fit in 53 bits, which allows 512 restores, and `dev` restores when it rewrites a draft. Two restores of one backup get the same range. Every cursor grows by two or three bytes for good |
| Jump by the time of the epoch | It overflows in some year, and assumes a bound on the rate of edits |
| Jump only past the position of an op that returns | A new edit that comes before it then ranks as the older |

So a rank has an epoch, which counts only if one of the two ops was first applied in a lost history. Otherwise positions alone decide, which keeps a held edit in its place. The first epoch of a cluster from release 0.1 is a random number. It is told from a date by its size, which misjudges about one such cluster in 3,000; the two writes are then still a conflict.

A returning edit is also never `overtaken`. A backup can have a writer's later edit without an earlier one that followed its record to another shard, and the rank already protects the later work.

## Two rivals that both give way

Bo overwrites Ana's status unseen, and Cy, who has seen both, replaces it. If a restore loses all three and Cy is not the last to return, Ana's and Bo's writes never meet, since a field has only the claims that stand. Ana was not told in four of the six orders.

| Option | Outcome |
|---|---|
| Count Ana's write as seen only if it was Cy's base | Not built. Any chain of three writes that returned out of order would be a false conflict |
| Keep ended claims in the field's book | Not built. It is a second copy of the history, with its own codec, expiry and erasure |
| Compare a write that gives way with its neighbours by rank in the history | Built first (`a8160ce2` has it). Ana is told in all six orders, but only in two if the field has parts or several forms, since the loser of a part may be any number of writes back |
| Try the field's last writes again in order of rank, and keep only the conflicts | Chosen. It stores nothing, and has no rule of its own for what a conflict is. Ana is told in all six orders for parts and forms too, and in none if Bo had seen her write |

It reads the last 128 ops of a record, and only for a returning write that has been overtaken. Its cost has not been measured.

## One order for each pair

An independent check found three more faults. In each, the winner of two ops was whichever returned first, or whichever had heard less.

- A keep has two ranks: it gives way by its conflict's, and others gave way to it by its own. A write between the two won if it returned first, and lost in silence if it returned second.
- A device that never heard a verdict sends its edit as a new one, which then outranked the removal of its own word.
- A create did the same to the renaming of its own record. This looked like a fault of two restores, but its device had only been killed before the verdict.

One function, `Actor.GivesWayTo`, now orders a pair. The server cannot know whether an edit with no verdict had been applied, so it must choose.

| Rank of an edit with no verdict | Outcome |
|---|---|
| After everything | It was so. A removed word comes back in silence |
| The device notes that it has sent the edit | Not built. It costs a write to disk before each push, and still does not say whether or where the edit was applied |
| Before any op whose base has its value | Not built. It needs a journal of missing bases, a special case for creates, and fails on a chain of three. To count that as having seen it loses a real change in silence if two people wrote one value |
| At its cursor | Not built. An edit from a week offline would lose to all work since, even to that in the backup or after the restore |
| Before each op whose author had read further in the lost history | Chosen. It needs only the cursors, and a create's is stored only if it crosses a restore |

The price is a conflict for an author whose edit had in truth been seen, and that an edit which was never sent can lose a race that it would have won. Its author is told.

Reading the rule for removed words showed a fourth fault, which no checker could find, since their words are all different. "Seal not tight and hose is not safe" became "seal tight and hose is safe" if the removal of the first "not" returned before the second was added.
A removal now remembers whether its author left a copy, and whether it found one to cut.

A device can also hear a later verdict and not an earlier one, so a returning write never gives way to its own writer's earlier op. Items of arrays follow that rule too. Between colleagues, they still go by first positions alone.

## Setting edits aside

The leader must know that the restore asked for it. A row in each space misses the spaces that the backup lacks, and a row in the shard is lost in a split. So it is an epoch in the directory's record of the restore, which a node reads when the first such edit arrives.
The next backup carries it, since a device may sleep through two restores.

## Revocations

A new cluster cannot know what was revoked after its backup unless something of the old one is left.

| Option | Why it lost |
|---|---|
| A restore revokes every token that was issued before it | It needs no source, and is the only one that is always right. But it stops every script, and every device whose provider caches tokens, in the middle of a recovery |
| Refuse to restore without a source | It breaks every script that restores, and the worst disasters leave no source |
| Ask the URLs from which the backup was taken | It sends the operator's token to addresses from a file |

A restore takes the union of what it finds: the backups beside this one without being asked, and the old cluster or any of its data directories with `--since`. That is short of a guarantee, and the command says up to what time it knows.

## What the random game found

Four devices add random amounts to sums on three nodes, with moves, retries, held edits, reapplies, kills, backups, and whole and torn restores. Ids come from a pool of 24, so every space uses each. In its first form 5 of 8 games failed.

| Bug | Cause |
|---|---|
| A create replaced a sum, and lost the additions so far with no conflict | Its cursor was past the record's birth, so it counted as having seen the record. But the record had been born in another space, or had moved away in a history that was lost. A device's create with no bases now says that it saw nothing of a record that was never deleted |
| The same, after the first fix | The device had made both creates, and a writer has always seen its own ops. The first had been rejected when it made the second |
| A returning create was rejected as `id_taken`, although its record had it | Seats objected before the record was asked for the key |

One game in 48 then failed on the case that [the repair](half-lost-moves.md#what-the-tests-found) leaves: a torn restore had kept one op of an edit and lost the other. The checker now lets the ops of such edits count once or not at all, if they were made before a torn restore. Every third game has none, and stays exact.
The game had also held no edit at all, since its rules were of the kind from which a cluster with no auth exempts everybody. It now counts them, and at once found one more.
A held edit is released where its record is, and its own space then notes the verdict. A backup can have the note without the edit, with no move torn, so the returning edit was told that it was applied, and was lost.
Ordering those two steps in a backup would have added a second rule like that for moves. Instead, such a note counts only in its own epoch, and after that the seat is asked.

My first guess for the first bug was the repair, since whole records seemed to vanish after a torn restore. Subtracting the amounts showed that exactly the ops before a second create were gone. My first fix covered only records that were born away from home, and failed again in 3 of 8 games.

The game of seed 1 later failed once in about 130 runs. No op was lost, but one device never showed a job and its notes. A device notes where its applied edit's records were, so that a lagging feed shows no older copy.
The verdict of a torn edit is that of one part, so it can name the wrong space for the other records, and hide them for good. A small test shows that, and a device now notes nothing for such an edit. The failed run was not traced, so that this was its cause is an inference.
