# An edit from release 0.1 landed on another item

**Found by** an independent test of the upgrade.

**How it showed.** Ana, offline on 0.1, marked "Valve 1" as leaking. After the upgrade Bo renumbered the two valves. Her result went to the other one, with no conflict.

**Cause.** The leader compared her items only with the present ones, and equal content always counted for more than an equal id.

**Fix.** An item whose id and content are those that it had at the upgrade keeps that id, whatever has happened since. For the rest, ids and content are both tried, and the one that accounts for more items decides. A tie is reported as a guess. By reasoning, that vote alone would not do: if Bo also removes one item and adds another, the content accounts for more.

**Test.** [lookalikes.test.mjs](../../lab/upgrade/lookalikes.test.mjs), on data that release 0.1 recorded. The vote is in [rematch_test.go](../../model/items/rematch_test.go).

**Cost.** Each write to an array that was queued in 0.1 reads the array once more, as it was at the upgrade.
