# Migrations beyond one record

> **Partly replaced** in the second core. The steps stand, but an array's items are now identified and merged in another way: see [hidden ids](hidden-ids.md) and [resolving items](resolving-items.md).

## The problem

We set 280 changes from the histories of four offline apps (Simple, tldraw, Joplin and StreetComplete) against the language. Of the 82 that are more than
add, remove, create, drop or rename, 52 could be expressed. The other 30 nearly all change which records exist: rows go away, a table is split, an
array becomes child rows. A lens maps the slots of one record to others of the same record, so no lens can say that.

An ordinary database copies the rows. We cannot, because old apps go on writing the old rows for months, and a rollback must still be one log entry.

## The options

These were reasoned, and only the last was built.

| Option | What goes wrong |
|---|---|
| Copy the rows once, with a job | An old app's backlog arrives after the copy. A rollback has to copy back |
| Keep both forms, and have the server write each edit to the other, as InVerDa's triggers do | A shard would have to read records and run lenses to apply an edit, which is what [apply](apply.md) avoids. An amendment could not repair what had been written |
| Let lenses make and delete records in the fold | Verdicts would depend on lenses, so an amendment could turn an acknowledged edit into a rejected one |
| **Leave values where the first version stored them, and make the new collection a view** | A view has no index of its own, and its writer must turn each write into one on the stored form |

## The choice

Three mechanisms give all the steps. None is known to the log, to verdicts or to pruning.

| Mechanism | What it is | Steps |
|---|---|---|
| Formula | An expression whose value stands in front of a record's cells, so any real write replaces it | `add` with `from`; the condition of a `filter` or `partition` |
| Several shapes of one table | Two collections show the same stored records, each some rows or some fields | `partition`, `union` of its halves, `extract` with `fields` |
| Composite | A collection that is worked out from others when it is read. Its writer *lowers* each op to the one that an old app would have made | `extract` of an array or by a `key`, `union` of separate tables, a list as an array or as one value |

Lowering makes two apps write one array at once, so arrays with ids merge item by item. Without that, the new version would
look like a collection and lose items like an array.

Against the published lists, which we had from memory and not from the papers: PRISM's and InVerDa's split and merge by rows are `partition` and `union`, and their decompose and join
on the key are `extract` with `fields` and `embed`. A join on a reference is `embed` and `unwrap`, or `from`. A copy, and a join on any
condition, [cannot be sound](../docs/reference/cookbook.md#what-cannot-be-done). Extracting an entity is `extract` by a `key`.

## How much can be expressed

*Yes* means that both versions get what the authors wanted. Each kind has a recipe in [the cookbook](../docs/reference/cookbook.md), which runs in Go, in TypeScript, and with
real devices on a real node. We tested one small example of each kind, and did not write out all 82.

| Kind | Changes | Before | Now |
|---|---|---|---|
| Retype or recompute; enum values; required; a field from its neighbours | 52 | Yes | Yes |
| Rows that match a condition go away | 8 | Partly | Yes |
| A field from other records; a value for null; stop deleting with the parent; a companion row | 5 | Partly | Yes |
| Text becomes rich text | 4 | Partly | Partly: a line that an old app changes loses its formatting. The other lines now keep theirs |
| Numbers packed into bytes | 4 | No | Yes |
| A field becomes child rows, or back; an array becomes a list, or back | 5 | No | Yes |
| Split by columns; split by rows; an entity; a key gains a part | 4 | No | Yes |
| **In all** | **82** | **52, or 63%** | **78, or 95%** |

The language was designed against that list, so the figure flatters it. We then read the histories of three more apps: Tasks.org (versions 35 to 84),
AntennaPod (to 3.3) and NewPipe (to 7). They have 23 such changes, of which **13 are Yes, or 57%**.

| Kind | Changes | Now | |
|---|---|---|---|
| A table of keys and values becomes typed tables | 6 | Yes | `partition`, again and again |
| Required; rows go away; recompute within a record; a field from its parent | 6 | Yes | |
| A reference is turned round | 1 | Yes | It was No: see below |
| A value moves along a reference, or to an entity, and the old field goes | 4 | Partly | `from` goes one way, so old apps do not see what new apps write |
| An existing field is recomputed from other records | 2 | Partly | Likewise, as a new field |
| Bits of a field become rows of a table that exists | 1 | Partly | They become a collection of their own, since a union cannot take a composite |
| A value comes from a file or goes to one; a join on fields that are not ids | 3 | No | A job must do it |

Two things were fixed because of them. A formula could read only children that are deleted with their parent, and not their ids; now any stored
reference will do. And an entity could have nothing but its key; now one whose key is a single string can have fields that start from its records.

The largest gap left is a write that travels back along a reference. We considered lowering a write of a customer's address to a write on each of
their orders. But an old app that is offline goes on making orders with the old address. Either those turn the address back, or they are never
heard, and no choice is right for every app. So the app writes both, in one edit.

### A second pass

We went back to the ten changes that we could not fully express, and added two features. We also read Mihon's migrations 1 to 14 and OpenTracks' 23 to 38, where the commonest change that we lacked was the same: an `UPDATE` of a field that exists.

**`alter` with `from`** recomputes such a field. It first compiled to a formula and a convert (`3f200a9`), so that the expression could read other records, and ended at the new version's first write.
That gave two wrong answers. It is now a plain convert, and may read only its own field.

**The wrong answers.** An audit found that the first version counted a write twice. A sum was 10, and an old app and a new one each made it 11 while offline. Every version then read 13.
A formula is evaluated on the record as it is now, so it gave 12, and the new app's merge added its 1 to that. Go, TypeScript and the checker's reference all followed the specification, so they agreed.

The laws on random histories hold for any lenses, so they cannot say what a merge must give. The tests that can say had fixed catalogs, and their devices synced just before their first edit,
so a version's first write never met another. `chains_test.go` now draws chains of steps that change no value, and starts its devices offline. It failed 28 of 600 histories, each with an `alter` with `from`,
and none with only converts, wraps, splits or constraints. Its first draft passed, because its devices synced first too.

| Option | Why not, or why |
|---|---|
| Merge with the old field, and ignore the formula | It counts once, but the new version would then show the uncorrected value |
| Evaluate the formula on the cells before the write | Pruning drops those of other fields, and children have no such past |
| Never merge the first write | It is sound, but turns an addition into a conflict, and needs a new rule in three implementations |
| Have the lens evaluate an expression that reads only its field, and refuse a rule with any other | We built it, and it mended the sums. But the formula's hidden slot remains, and with it the cause of the second wrong answer |
| **Make the step a plain convert, and refuse an expression that reads anything else** | It has no hidden slot, so all that holds for a convert holds for it. Old apps' writes now always go through the expression |

The second wrong answer needed no rule. An address was split, and one part recomputed. Two old apps corrected different parts, and lost one correction with no conflict.
By our reading, the merge was refused because it would have cleared the hidden slot, while the conflict, which is judged without formulas, took it to have succeeded. `chains_test.go` has such chains too.

For the same reason as the sum, a field with `from` and a rule would go on following its formula once a convert had tied it to another field, so the catalog refuses that too.

**`join`** lets a formula read the records that hold one of this record's values. It is implemented as the existing way to read a record's children, but matching on a field in place of the record's id. On one collection it also numbers records within a group, and hides duplicates.

| Changes that are more than the plain five | Yes before | Yes now | Partly | No |
|---|---|---|---|---|
| Tasks.org, AntennaPod and NewPipe: 23 | 13 | **15, or 65%** | 6 | 2 |
| Mihon and OpenTracks: 12 | 6 | **8, or 67%** | 3 | 1 |

The counts are from when `alter` could read other values, so a change that needs that is now only Partly. We have not counted again.
These were judged by reading, and the language was changed after we had read them, so neither is a blind test. For the first row we adjusted the earlier count by the kind of each change. The one join among them counts only as Partly, since that migration also drops the old field.
OpenTracks' three are a random UUID, and two changes that look at a track's neighbouring points, for which a join's cost grows with the square of the track. Its No needs the device's time zone.

Five of the first row's six Partly need a write to travel back to an old field. Where one record stands for one other, that could be as sound as a list that shows its first item. But the
new version would have to write tables and slots that it does not show, which touches validation, rules, conflicts and forms. We did not build it. We also considered having old apps *read* the new field in place of
their own whenever it was written later. That needs no new write, but it would replace an old app's concurrent edit with no conflict, which P12 forbids.

## What we got wrong

**A union's ids moved.** When two sources had a record with one id, the first *visible* one kept it. So deleting `contacts/a` made `contacts/a` name the
other record, and a repeated delete took both. A review found it. The first source now keeps the id while its record is deleted.

**Items were dropped under load.** Sixteen HTTP writers added items to arrays while a device on the old version wrote the same arrays whole, on three nodes that were killed in turn. In
two runs, 5 of 3,237 and 2 of 3,366 acknowledged items were not in their arrays, and the space had thousands of conflicts. The cause was not the kills. A caller with no
cursor counts as having seen nothing, so each of its writes was merged with all before it. [Merging](merging.md) keeps at most 32 such writes, and the next replaces
them, as a conflict. But the node had just read the array in order to lower the write. It now says so, by giving the edit its own position as
what was seen. The same run then had all 4,538 items, and one conflict. The limit of 32 remains for writers that really are concurrent.

## Limits

- A composite is read whole: a device keeps it in memory, and a page over HTTP scans its sources in that space.
- Each write of an item stores its whole array.
- After a rollback the array is one value again. An old app's write then replaces items that it had not seen, and that is a conflict.
- Every app carries the code for composites and formulas, whether or not its catalog uses them. See [the size of the core](sdk-size.md).
