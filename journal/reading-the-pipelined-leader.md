# A second reading of the pipelined leader and the cheaper resolver

A model that had written none of them read the changes from `82b6256e` to `6bfafd8e`, and looked for losses, wrong answers, stalls and data races. A verdict that names no run is by reading.
It found none in the fast paths. It restored [one weakened promise](bugs/forbidden-edit-ends-inheritance.md), and traced the seeds below.

## The fast paths

| Path | How it was tried |
|---|---|
| Rounds in flight, forecasts across runs, results that are packed meanwhile, and the pooled memory of passes | Each had its own test, but none had them together. [A new one](../internal/shard/decide/flights_test.go) sends five backlogs at once, loses an eighth of the proposals or their answers, and changes the leading replica. A second shard must get the same results by the full steps. It catches a round that ignores a failed flight, and results that are never filled in |
| Data races | The race detector ran the tests of `lead` and `routing`, and three real nodes in two small storms: one with rules, a tenth of the edits to a depot and a kill, and a merging crew with a freeze. There was no race and no violation in 40,000 edits |
| Commits across shards | The simulator passed 120 new seeds in each of its modes `-spans`, `-real` and `-moves`, from 880001. No real backup had held an annex, so [a test](../internal/ops/backup/staged_test.go) now restores one to other shards |
| A packed item that is taken for no object | A build reported each packed item that reached an assertion or a switch on its type in `items`, `lens`, `expr` or the resolver, outside the code that handles them. The laws gave none, although it did report those in the handling code when asked to. Their packed items seldom hold a map or an array, so that case was only read |
| Projections and quick creates | A lens over items copies each field that it does not name, and a failure stays within one field of one item. The field `id` and untranslated cells are left to the full steps |
| Stowed tails | A standby reads a record's steps only to index a table, and restores its tail first. An erasure changes the space's past, which drops the key to what was stowed |
| The stale first look of `routing.Repeated` | It can only skip the second look. No verdict comes from it, and the leader still finds the receipts |
| The SDK's commits that lag | A save syncs the whole journal, and a loss of power undoes only whole commits, from the last backwards. So an edit whose verdict is undone is back in the queue. Power was not cut |

## The inflater

It unpacked 12,000 random streams rightly: 6,000 from fflate as the SDK drives it, with flushes, 3,000 from fflate at every level, and 3,000 from zlib with every strategy.
It takes 94 µs where the library takes 141, and [saves 0.8 µs](a-backlogs-edit.md) where a run is vetted. With the deputy and the fold that is 2 to 3% of a backlog's edit, by estimate.

That is little for 280 lines that parse what devices send. It stays, since the servers' CPU is what misses the target, the format will never change, and a fuzzer holds it to the library. It is the first thing to remove once CPU is to spare.

## Seeds on which the resolver's laws failed

None of these seemed to lose or corrupt a value. [A later tracing](tracing-four-seeds.md) found that 8200530 and 8200803 did.

| Seed | Cause |
|---|---|
| Any schema 6000291 | The judge is wrong. A figure was typed over a wrongly shown sum, and its difference would take the true sum below zero. So it stands as typed, [as documented](../docs/shipping-migrations.md), and the repair opens a conflict. The judge always adds the difference |
| Arrays 6000553 | The judge was wrong, and is changed. A removed item was moved twice, and an earlier move of it then returned after a restore. Each move lost to the removal, in a conflict that holds the item. The judge expected the last to give way to the other two instead. It passed 300 more seeds of each shape |
| Rivals 5000056 | The texts are equal with and without the restore. The conflict that the restore drops is needless: its loser had removed the contested word, and then replaced another |
| Replays 5000271 | The repair drops a doubt over a parent whose two sides are equal, and which a later edit has replaced. Why it drops it was not found |
| Imports 5000308 and 6000465 | While only imports have written a record, its base is the record itself, with what was merged. After expiry it is their writes as they were written, which is what it becomes anyway once somebody else writes |
| Imports 6000058 | The test renames an author, and its story then settles a conflict that the new name does not have |

We then played 1,000 new seeds of four laws, and 800 of packed arrays. Packed and open items always agreed, and 100 more races of the new test of flights passed.

| Seed | What is known |
|---|---|
| Any schema 8200044, 8200530, 8200725 and 8200803 | As 6000291, and alike at `82b6256e`. Each has a repair's conflict over a figure that was typed into the sum |
| Any schema 8200221 and 8200239 | [A repair of a part](repairing-a-part.md) gives the same cells and conflicts as a whole one, but lacks one note that a sum's author was misled. The whole replay was at fault, and [is mended](repairing-a-part.md#a-second-reading) |
| Lifecycle 8200879 | Alike at `82b6256e`. A fine value returns after a restore, and gives way to a later write of its coarse form, as it would have in its turn. The judge expects the fine one. Whether its author is told was not checked |
| Lifecycle 8200395, 8200715 and 8200734; packed arrays 8300298 and 8300495 | A needless conflict. Not traced |
| Packed arrays 8300250 | The mover of a removed item is told, but the conflict names another remover than the judge expects |
| Packed arrays 8300792 | A move returns after a restore, and takes effect although a colleague has since moved the item out and back. The judge expects it to give way. Not traced |
| Packed arrays 8300370 | A retry changes a tick of a removed item, and the judge misses a conflict for an earlier ticker, who has one over the removal. Not traced |

## Tests and judges that changed

| Check | Verdict |
|---|---|
| The judge of arrays | As strict. It had demanded a doubled item. A second run with packed items, against a replica that opens them, is stricter |
| An expired history holds no value | Looser by one flag, which says whether a kept op was a delete. Every other slot still fails |
| The upgrade's seeds | Looser only in which space has a record that two unanswered requests move. A refused move must have a held edit, and every run now makes one |
| Live sums | Stricter. Listeners must now also catch up unasked |
| The source's judge | A little looser. It excuses a tablet's last status whenever that tablet sets another, and not only after a restore. A silent overwrite between the two would pass. It was not tightened |
| CPU steal | The counts follow the new rule, and a new test bounds each node's burden. The test of relieving those who take over had been left with only sick disks. **Tightened:** it has steal again, with the same bound. There the busiest node leads 1,675 to 1,742, which is no less than if the slow nodes led nothing, and an even burden would be 1,457. Handing back looks only at idle time, and the test now expects a node with steal to lead 5 of 12 shards |
| The generator's ledger | As strict. It skips only a change whose position, writer and bytes it has checked |
| The barrier | Stricter. A missing `Sync` had passed |
| A form on a job that has left | It no longer expects `record_missing`, since such a save now succeeds |
