# The PostgreSQL source checks before it touches, and deletes only on proof

**The problem.** Independent tests showed that release 0.4's source could make the database's own updates fail, stop all its commits, and delete every record during an ordinary migration. Each time it had believed something about PostgreSQL that it never checked. Options that were not built are reasoned, and have no numbers.

## Proving that a missing row was deleted

A comparison needs a snapshot that matches a point in the stream. Release 0.4 dropped its slot and made a new one, which threw away any `TRUNCATE` in the old one. The catalog cannot stand in for that: a truncation and a rewrite both just give a table new files.

| Option | Why it lost or won |
|---|---|
| Store a flag when the stream brings a `TRUNCATE` | It misses one that comes while no source runs |
| Read the old slot to its end, and then replace it | A `TRUNCATE` between the two is lost |
| Hold a lock on the tables across those steps | A new slot waits for every transaction with an id, and one that waits for our lock has an id. PostgreSQL cannot see that deadlock, since it passes through the client |
| An ordinary snapshot, and a filter on the stream by transaction id | It needs no second slot. But the stream would go on through rows of an old layout, and through times with no publication |
| **Keep the slot, take the snapshot from a temporary one, and read the old slot up to there** | Chosen. It needs a spare slot, and no flag: the `TRUNCATE` stays in the slot until `--copy-again` replaces that |

The stream says nothing of a time when the table was not published. So the source stores each table's files and its rows in the publication's catalog. If both have changed and a row is missing, it stops and asks.
A single partition's `TRUNCATE` is never in the stream, and is followed as before, unless the table is left empty.

The locks are taken after the snapshot, so the files are checked once they are held. They are asked for with a timeout of 100 ms, since to wait for a second table while holding the first could make PostgreSQL end the customer's migration as a deadlock.

## Not being a synchronous standby

| Option | Why it lost or won |
|---|---|
| Refuse to run under `synchronous_standby_names = '*'` | That setting is common, and it can be made while the source's own commit is waiting |
| Commit with `synchronous_commit = local` | It ends the hang, but the source would then count as a copy of the database |
| Never report a position, and advance the slot by SQL | That works only on a slot that nobody reads |
| **Report the position, and at once report none** | Chosen. PostgreSQL moves the slot at the first message, and judges candidates by the last |

The position is one that the source has committed to its own table, under the database's own rule for commits. So even between the two messages it confirms nothing that the real standbys lack. The same stored position shows a slot that somebody else has moved.

## Whose settings a write has

The first plan was to pin the zone and the style of dates for the whole connection, as the stream does. That would have changed what `DEFAULT now()` puts in a `timestamp` column, and what triggers take for today. So the settings are pinned after connecting, and each write resets those two for its own statements. Values are spelled so that they mean the same under any.

## What was run

The stories that showed the bugs pass on PostgreSQL 18. Twenty of them, which are those about the database's set-up, also pass on PostgreSQL 14.

**Review.** A model that had not written this tried roles with few rights, upgrades from 0.4, rewrites, and a fast shutdown of PostgreSQL while the cluster was down, which did not hang. It found [an upgrade before a refusal](bugs/source-upgrades-before-it-refuses.md), [a delete with no proof](bugs/source-trusts-a-table-that-it-unpublished.md) and [a table that stayed published](bugs/source-leaves-a-table-published.md). Two costs are left that 0.4 did not have. After a rewrite, such as `VACUUM FULL`, both directions wait for every open transaction that has written. And to delete a child's row needs the right to read all of its columns, and the tables that refer to it. Without that, the row is listed.
