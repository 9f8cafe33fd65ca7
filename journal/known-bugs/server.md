# The last known bugs of the server

The ways to close a bug are: (1) it is fixed; (2) the product cannot know, so it refuses and keeps the work; (3) the information exists nowhere, and the command says what is gone.

| Bug | Way | How | Test |
|---|---|---|---|
| An item that was moved away and back changes places after a restore | 1 | A wish says nothing of an item that has since arrived anew | [returning_moves_test.go](../../model/resolve/array/returning_moves_test.go) |
| An import makes a twin where its token may not read | 2 | Its new rows are bad | [import_shared_test.go](../../internal/ops/cli/import_shared_test.go) |
| Old clients date a record too late | 1 | A restored log leaves room for those that return | [births_test.go](../../internal/shard/births/births_test.go), [order-of-births.test.js](../../lab/bugs/order-of-births.test.js) |
| An erased value stays behind a trigger | 1, and 2 if the trigger refuses deletes too | The row is deleted | [settings_test.go](../../internal/ops/sink/settings_test.go) |
| A held file outlives a new erasure of an item's field | 1 | The resolver is told which fields of items to remove, so new and repeated erasures take turns, also in a move | [kept-photos.test.js](../../lab/bugs/kept-photos.test.js) |
| A lent photo is served after its erasure returns | 1 | A doom leaves a receipt | [confirm_test.go](../../internal/services/erasure/confirm_test.go), [loans_test.go](../../internal/edge/files/loans_test.go) |
| `cluster abandon` trusts an old copy of the store | 2, and 3 for a copy as new as the disks | The store is confirmed every minute | [abandon_lists_test.go](../../internal/ops/backup/abandon_lists_test.go) |
| An edit stays `record_missing` after two restores | No bug | The law was wrong | [The law](../../lab/bugs/restores.test.js), with seeds 301694 and 302671 |

## The item that came back

Ana added Vent while Valve stood first, so her wish has Valve before Vent. Bo later moved Valve away, and back to the end. When her addition returned last, the replay in turn put Vent in its right place, and the mending of wishes then moved it behind Valve again. That is why an earlier change to the replay had not helped.
A wish already ignored an item that was reordered without its author's knowledge. It now ignores one that has arrived without her knowledge too.

We first took every placement with an empty `shown` for an arrival. An item that a `keep` brings back has that too, and eight cases of an existing test failed. The claim that says that an op carried the item tells them apart, so nothing new is stored. The fix also ended the needless conflict of the arrays' seed 7300590.

## An import that cannot look

| Option | Outcome |
|---|---|
| The server says whether any other space has the id | It would tell any writer which ids other crews have |
| It says whether the id has left this space | It does already, and the row follows. But in this bug the row has changed its space, and the record has never been in the new one |
| It says whether the group has spaces that the token may not read | That nearly always holds for such a token, and it is one more thing revealed |
| **The import asks for a space with a random name, and refuses new rows if that is forbidden** | Chosen. Only a pattern that allows every name allows that one, so the answer depends on the token alone. It needs nothing new of the server |

The cost is that a token for one space needs `--twins new` for new rows with ids. Changes to existing records, and rows with no ids, need nothing. Our first version failed for `--space {space}`, where the column has the group too.

## Room for births

A record at position *p* has 4,096 × *p* births below it. If more than that return ahead of it, it must be raised, and old clients then date it too late. By then nothing can be mended, so the room must be there first.
In a cluster that has been restored, a log now skips to position 65,536 before a create, which leaves room for 268 million records: more than a space's default quota holds. A held create needs none, since it has taken a position of its own.

To skip only for tables that a formula reads in order would disturb fewer logs. But a restore can lose the version with that formula, and a join can read any table. Logs already skipped after a restore, so no reader has anything to learn. Three tests had counted edits by the head of a restored log, and now allow for exactly this skip.

## A row behind a trigger

[An earlier fix](../bugs/unrelated-erasure-makes-the-sink-delete-good-rows.md) deleted every refused row of a space that had had an erasure, and so lost 20 rows where one had changed. The feed cannot say which records an erasure has changed, since formulas and lists spread it. But two conditions are both necessary for a row to hold an erased value.

1. The space has had an erasure since the tables were last whole. The feed now gives the time of the last, and `as_of` is held back while anything is refused. Ten minutes of slack cover the commit and the clocks.
2. The row has a value that its record no longer has. PostgreSQL compares them.

A row that meets both is deleted, and returns when the trigger takes it. It may have had only an ordinary change, but it was out of date then too, and the sink names its space either way. Each deletion is tried alone, so that one which is refused holds up no other.
A position in each cursor would need no slack. But the sink replaces a cursor as soon as anything is refused, so that would have needed a new column in tables that exist.

## A photo along a chain

Two empty searches proved nothing, since a doom could move to a shard that had just been read, in both. A space that is passed a doom now keeps a receipt for ten minutes, with a random stamp.
Take any moment between two searches. A doom that exists then was either seen by the first search, or has reached its space since that was read, so that the second search finds a new receipt. If neither found anything there was no doom, and none can come from nowhere. The searches are limited to half of a receipt's life.

The trash that an erased file leaves was weighed as that trace. But a doom can pass through a space whose file is erased already, and leave none. A counter in the leader's memory is lost in a failover, and other erasures would keep it moving.
The race itself has never been forced. One test gives the search what it would see, and another checks that a real lender keeps the receipt.

## An old copy of the file store

A copy has the seal and the owner's mark. So the first shard's leader now notes a rising time in the store every minute, and every node keeps the latest on its disk. A recovery asks all the nodes, and stays closed if the store's time is earlier.

- To count the store's notes instead would miss Monday's copy on Friday, if the only later erasure was lost with the disks. The directory's lists only grow, so they are no place for a time every minute.
- The first version kept the time in one object. A restore and the leader both confirmed at once, the earlier time landed last, and a test's own store was refused. Each time is now an object of its own.
- It also gave an old copy all the lists again, unasked. But a single node serves from an old disk too, and would so have destroyed the evidence before the recovery began. That now takes `cluster adopt-files`.
- Nodes that have taken an empty mount point for their first store now refuse the real one too, since it looks just like a former bucket. `cluster adopt-files` then repeats its erasures, and revokes every token. The test of that story demanded that the store be trusted, and now demands this.

## What release 0.3 does

**Its `erase again` is now refused before it can destroy a photo.** That command holds the kept files, and then asks for a field's erasure without saying that it is a repeat. A request that does not say is now refused while any shard holds a file, and the command of 0.4 always says. To refuse the hold instead would be worse, since the old command erases fields even if a hold has failed. We played this with the real command: it failed, the photo stayed, and the command of 0.4 then finished the list. [A test](../../lab/bugs/kept-photos.test.js) makes the same requests.

**Before the last node is upgraded, that and its `cluster abandon` are beyond reach.** The command can be pointed at a node of 0.3, which then orders the recovery or adds the catalog's entry by its own code. No code of 0.4 takes part in that decision.

**A sum that its `rollback --amend` left wrong is still open.** We played it: 0.3 left -1,500 and -1,600 where 0.4 gives 300 and 200. After the upgrade they stay, and `migrate review` lists all their edits. An equivalent amendment replays them and does not mend them. By our reading, the repair of 0.3 has replaced the logged cells in which a replay looks for the figure that misled the author. Those could be computed again with the former lens, so this is no proof. Nothing in the catalog says which release made a rollback, and that would be needed too.

**A cut and paste under a leader of 0.3 is still open.** That leader needs a mark which clients of 0.4 no longer make. These were weighed, and none was built.

| Option | Cost |
|---|---|
| A capability that says that every node judges removals, without which a client sends nothing | It is exact and small. But an app of 0.4 could then not sync with a server of 0.3, which the guide promises |
| The client holds its queue only at an edit that removes a hidden value | It needs the server's rule in both clients, and the SDK's core has no room |
| Nodes judge such removals again after the upgrade | The log does not say which release of the client made one, so every removal within the retention would become a conflict |

## What is gone

**A copy that is as new as the disks.** Take two histories that are the same until the copy is made, which is after the disks' last confirmation. In one the cluster then stops. In the other it erases a record, and loses the store and all later states of its disks. Both leave the same bytes. The command prints the time, and says what a copy would lack.

**A bucket that was left under 0.2 or 0.3.** Those releases noted only directories, and a store's objects do not name another store. So a cluster that has left a bucket has the same bytes as one that never had it. No command can say so, since it would have to warn every cluster at every erasure.

## The law of restores

In both seeds one user created a job during the outage, and another undeleted that id, which her device had never had. The two raced. In the twin the create came first, and the undelete changed nothing. In the restored cluster the second restore lost the create, and the undelete then arrived for the first time, ahead of its return. That is the other order of a race, and is rejected with no restore too. The law now leaves out exactly that rejection.

The judge also compared a list as a set if a history had any drag and any entry that changed parents. It now needs a drag and then a give of the same entry.

Seed 113562 of moved items was called silent, with the earlier code too. Two races between a removal and a move had each gone the other way. Both users had a conflict about the other item, but the judge counted only each user's conflicts of each kind. It now tells them apart by their items.
