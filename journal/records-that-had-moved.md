# Records that release 0.1 had moved, and those that no amendment repairs

## The problem

Three known issues about moves had been found by reading, and had no tests. Each space is converted alone, and each device offline, so none knows all that became of a record.
We recorded [one more fixture](../lab/upgrade/travels.mjs) with release 0.1. Of its first 12 tests, 11 failed, and two of the causes were on no list:

- **A queued edit to a record that had moved into the device's space was rejected,** by both clients. Release 0.1 had two identities for a record. Devices had one and spaces another, and each converter made the home from its own.
  The server now treats a home that it does not know as a guess.
- **In a cluster with no rules, an edit that was following its record stayed held.** Only rules had ever held an edit, so nothing looked for one.

## Has an edit with no answer been applied?

| Option | Result |
|---|---|
| Look for its stamp in the record's cells, as was done for devices | A program's stamp does not name the space to which it was sent, so a namesake's edit 1 would hide it. Later writers also push a stamp out of a merged sum. Not built |
| Ask the space to which it was addressed | That space may have passed it on. Not built |
| **Ask every space that has had the record** | Each keeps a trace: where the record went, and the edits that followed it there, from its retained log. It costs a few reads for each held edit |

## What is a late child's home?

Each space on its way derives another, and none can work out the others'. One fixed name for all such children would confuse two with the same id.
So a trace also says what its space calls the child, and whoever follows a pointer takes up that name. A space does that only where it cannot mean another record.
If the id has come from two spaces it gives up, which leaves a known issue.

## Which erased record does an old op mean?

A device could forget every old op with the erased record's id. That would destroy a pending edit to a namesake, which 0.1 allowed.
So the announcement only makes it ask, and the server answers by the rule that it uses for the op itself.

## What an amendment cannot repair

The list of such records was silent in five ways, of which we had suspected the first:

- It was made only if the version was older than the retention, although a busy space drops its histories sooner. It now skips only the spaces that have dropped none, but for their moved records.
- It stopped at 100 records a shard. The commands now read every page.
- It had only records that the wrong lens had merged, and not those that it had failed to merge.
- A record left it once a later merge had expired.
- It had no converted record. We converted the 63 recorded states that end with an amendment without it, and then amended them. In 16 the rows differed from those of 0.1, all in arrays behind a lens that converts items.
  The converter matches items under the wrong lens, and their hidden ids are then fixed. To repair them would need the old cells and the old code for ever, so every such array that had been changed is listed.
