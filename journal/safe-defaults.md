# Defaults that cannot lose or leak

**The problem.** Nine faults at the edges of 0.1 had one cause: the system guessed where it could not know, and the guess was the unsafe one. Several had a
warning in the guides or a flag that avoided them. Each was reproduced by a script. Nothing here was timed; the options were weighed by reasoning and by tests.

## Founding

An empty directory founded a cluster and took writes, unless `--found=false` was given.

| Option | Why not, or why |
|---|---|
| Make `--found=false` the default | Half of the fix. A flag that is given for the first start stays in a unit file or a container's settings, and acts again when the disks are lost |
| Refuse to start with `--found` on a directory that is in use | It forces the flag out, by making the first restart an outage |
| **A permit in the data directory** | `cluster found` writes it, and the node deletes it once it has a cluster. A lost disk loses the permit too, so it cannot act twice |

Nodes on loopback found without it, since they are somebody's trial. This closes the first case of [nodes that start alone](alone-at-the-start.md), and not the second.

## Joining

An empty node took the map of whoever answered at a seed's address. A required name would settle that, and break every set-up that exists. Equal lists of seeds would refuse
a cluster whose seeds had been changed, which the guide allows. So an unnamed node joins if the seeds are equal or most of them are members, and a name overrides both. An unnamed node with
one seed still trusts whoever is there, unless certificates differ.

## The file store

A restored cluster names the same objects as its original, so an erasure in a rehearsal deleted the live photo.

| Option | Why not, or why |
|---|---|
| A folder for each cluster | Nothing is ever refused. But after a real restore the old cluster's copies stay in the bucket, where no erasure reaches them, and nobody is told |
| A mark with the cluster's id | It stops the rehearsal. It does not show that two nodes share a store, since each would mark its own |
| **A mark with a random name, recorded in the directory** | It does both. It costs one listing of a one-object folder when an upload begins, one when it is stored, and one for each deletion |

The first version let the node that made the mark confirm uploads at once, though the store might be its alone. So a second node must now record that it sees the mark.
The id that devices know would not do, because a restore carries it over on purpose. A store of 0.1 has no mark, so one with files goes only to a cluster that already has records of files.
We first planned a flag for the takeover, and made it a command for the reason above. We had missed that `dev` restores into its own store when it rebuilds a draft.

### A copy of the store

A copy has the mark, so a node that was given one confirmed uploads that no other could read. Nothing that is stored once can tell a copy from its original: the proof has to be fresh.

| Option | Why not, or why |
|---|---|
| A new mark at each start | The node on the copy would take the store from all the others, and the directory's list would grow with every restart |
| Other nodes look for each upload | It has no window at all, but costs a request to the bucket from each node for each photo, and does nothing for deletions |
| One other node sees a fresh object | Two nodes on the copy would vouch for each other |
| **Most nodes see a fresh object** | Two stores cannot both have most nodes. A node that is taking uploads pays a write, a deletion and a listing by each other node every ten seconds, and an idle one nothing |

A majority alone would let restarts in turn move the cluster to a copy that lacks what was uploaded meanwhile. So a node that has used its store, and is asked about an object that it cannot see, gives that store a new mark.
A full store can take no fresh object, and must still be emptied, so there the last one is shown again.

Two cases remain: a store that is copied and swapped under a running node within ten seconds, and an old copy to which all nodes move at once, or a cluster's only node.
The test that was expected to fail now requires the refusal by name. It restarts the third of three nodes on the copy, where it used to start that node there.

## Edits that lack access

| Option | Why not, or why |
|---|---|
| The device holds back edits that its token does not allow | It keeps their order. But they would never get a verdict, `synced()` would never resolve, and one space would block the others |
| **Refuse a token that has no `spaces` claim** | That is a mistake in the set-up, so nothing is rejected. It protects devices of 0.1 too |
| **Retry when a token lists the space** | For the other cases. A retry goes to the back of the queue, so one that would undo a later pending edit is left to the app |

## A slow token function

`open` assumed the last user after a second. Now the device is nobody's until the function answers or fails. A failure still means the last user. To show nothing then would
lock a lone user out while offline, and give her edits to whoever signed in next.

## Steering

The node took the Host header for what the device had dialled, and a proxy's default replaces it. Headers such as `X-Forwarded-Proto` are absent from the same default. So the device says what it dialled, and
also refuses to leave TLS. A device of 0.1 says nothing, and is no longer steered by default.

## What YAML drops

The parser keeps no trace of a lone `!`, so the check reads the source at each node's position. To honour the `!` would need a parser of our own, and would change what a published file means. So it is refused.
A `#` that is joined to a word is refused only after values that are free text, because `type: string #note` is a common comment and loses nothing.

## A rule that is published again

At a later version a rule no longer reached a list that had become a collection. We could have made rules on a parent guard every extracted child. That changes the verdicts of rules that are already published,
and nothing could turn it off. So publishing is refused until the file says what holds for the new collection. A partition had the same fault.

## Text that only looks the same

A rule or an enum with a decomposed accent never matched what users type. To compose it silently would change what a published file means, and to compare strings in a normal form would need Unicode's tables, at one version, on every device.
So such text is refused unless it is written as an escape. Values that users write are still compared by their code points.

## A key file's audience

`--auth-key` also takes a provider's key set, and then had the fault of `--auth-jwks`. To require an audience would break the tokens of `shapeshift token`, which have none. So a token that names one must name ours, as RFC 7519 asks.

## Changed tests

| Test | Before | Now | Why |
|---|---|---|---|
| `TestARevocationOutlivesARestore` | It aged the backup by six minutes | A fresh backup revokes all, and the cases that know only backups keep their tokens by the option | [The exception is gone](outliving-a-restore.md) |
| `lab/released`: late edits follow old moves | Sam, who is new, was applied | With tokens for the old space alone, Sam is `forbidden` and Sue is applied | [Only the old crew follows](seats.md#cutting-off-writers) |
| The tablets in `routing`, and the erasure of a record that went round in circles | They had not read the space in a way that it could note | They have, and expect the same | The same |
| The checks that wipe a cluster with its file store, and then reuse their tokens | They relied on a fresh backup | They give `--keep-tokens` | The exception is gone |

A model that did not make these changes read the table, and not the tests. Each row makes the product stricter, and asserts that.
