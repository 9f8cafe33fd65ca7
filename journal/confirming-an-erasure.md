# An erasure confirms its work

## A photo that was served after its erasure had returned

This had been seen under faults, and not traced. A space that erases a file passes a doom to each space that lent it, and the erasure
then visits those. It learned their names from a map in the leader's memory, which the first caller emptied. So a failover, a lost
answer, or a 503 followed by a repeat left a lender to its background work, and the call returned 200. A test that empties the map shows
that on release 0.3. By reading there are two more ways: a space that had to "look again" at a doom reported no error, and a repeat
visited the spaces of the record but not those of its children. We cannot tell which of them the original sighting was.

| Option | Outcome |
|---|---|
| A lender carries out its doom before it answers | Loans form circles, so this recurses, or two spaces wait for each other |
| Keep a doom for each lender until that confirms | The same wait, and leaders of two releases would disagree |
| Wait until no space in the cluster has any doom | One stuck space would fail every erasure |
| Read the rows of the erased hashes everywhere | A repeat no longer knows the hashes |
| **List the dooms in every shard, and finish those for files that the erasure's spaces have erased** | Chosen. It rests on stored rows alone |

The shards are not read at one moment, so background work can pass a doom from a shard that is not yet read to one that is. The search
must therefore come up empty twice. **That was not a proof, until [receipts](known-bugs/server.md#a-photo-along-a-chain) made it one.** To slip through, a doom had to do this in both searches, along a chain of at
least three lenders that the erasure has not visited, and chores run every ten seconds. The map stays, since it serves the usual case,
and is all that a cluster has while a node runs release 0.3. Each erasure makes two more reads of each shard. On three nodes with 16 shards it took 224 to 246 ms, against 200 to 219 ms on release 0.3.

**The first version could wait for ever.** It counted every doom in the erasure's own spaces, and each late edit with a photo adds one.
Beside two writers of such edits, an erasure that took 0.4 s on release 0.3 ended with 503 after 30 s. It now follows only the hashes
that its first two searches found, and drops a rejected edit's doom once a later edit has stored that again. To bound the rounds
instead would be wrong: a space passes over all its dooms while another erasure is cleaning it, so a photo could still be served.

## A held photo

`erase again` holds the files that the first erasure kept, and only a new erasure may take a held file. That of a field did not say
whether it was new. The plan was to refuse `erase field` while any file is held. But an interrupted command leaves its holds, and a
check before the catalog's entry is written can race with a hold. A record's erasure is new if it has the present epoch, so a field's
entry now has its epoch too, unless it is a repeat. Release 0.3 stores that member already, and devices are not sent it. A space takes
new and repeated fields in separate passes. A late edit counts as new, since it would take the file a moment later in any case.

On the way we found the opposite bug, which a test shows on release 0.3. A space takes a field's erasure in its own time, so `erase again` could release a file
before that, and the repeat then destroyed a photo that the first erasure had kept. The release now waits for the space.

**A new and a repeated erasure can be due in one space at once.** We first reasoned that this could only spare a file. Played in nine
orders, it spared one in four, and in one it destroyed a photo that the first erasure had kept. Every search removed the values of
every erased field, so a photo went by the kind of whichever search came first. A search now leaves a field alone until that field's
turn, and leaves a record that was erased after it began to the next search. A record that arrives in a move loses each field by its kind too.

One case remains. The erased fields of an array's items share their table's slot, and leave a record together. If a new and a repeated
one are due at once, both count as repeated, so a held file is kept until it is unused. The other choice destroyed a kept photo.
To part them, the resolver would have to be told which fields of items to remove, wherever it removes any. That [was built later](known-bugs/server.md).

## Erasures during a copy

A new erasure waited only for a copy of its record's own shard. It now asks every leader, for a field too, and gets 503 after three
seconds. A leader that does not answer within a second is passed over, so that a dead shard cannot keep a record on show.

Erasures that are under way go on. If they alone rewrite a shard faster than the link carries it, no copy can both end and hold no
state older than an hour: each pass falls further behind. To stop the erasure keeps the values too, and to stop the copy risks edits.
The node now logs that it keeps them.

## The contractor's values

[One game](bugs/erased-value-stays-in-one-game-of-lifecycle.md) ended with a contractor's ops on an erased job, whose home was another
space, and on his note. Replays of its seed did not show it. So we built that cast by hand, in 16 orders of a backup, a move, his edits, the erasure
and a restore. In 12 of them his device still had the values after a sync, for nine to ten seconds.

The restore had undone the move, so his space had never had the job, and his edits were `forbidden`. That verdict says nothing of an
erasure. His space noted the job, and asked about it at its next poll. The node that carries such an edit has just found the job
erased, so it now has the space ask at once. Our first version had it mark the job directly. That could overtake the erasure's own
notice, which alone has the hashes of the job's items.

Two of the 16 orders still take ten seconds. In those the note itself is lost by the restore, and only a search can tie it to the job,
as [the guide](../docs/reference/erasure.md#a-late-edit-brings-nothing-back) says.

A game with seed 47 then failed in that way, and this time it left its evidence. A technician's note had been lost by the restore, and
its job erased. Her edits to the note arrived 2.5 s before the end, and were held with their values. The same story by hand had them in
the same three places, and in none after 9.8 s. **That delay is not removed.** To poll more often would multiply the searches that
every kept edit asks for, and to search before the verdict would let any writer hold up a queue with it. Neither was measured.
The check was stricter than the promise, so it now gives such a value twelve seconds: the leader's pause, and its search. The value must be
in an edit to a note that the backup may lack, whose job is erased, and in no record or conflict. Everything else is judged at the first look.
Our first change waited twenty seconds for any erased value, and judged the later ending in every respect. That would have hidden the contractor's delay.
