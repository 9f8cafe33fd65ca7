# After a restore, a formula that is published again briefly takes the wrong child

**Who found it.** The model that designed [the order of births](../order-of-births.md#the-design), by reasoning.

**How it shows.** A restore loses Ana's photo, Bo's later one, and the version that makes a job's first photo its cover. Bo returns before Ana, and that version is published again. For a moment the cover is Bo's. See [the script](../../lab/open/operators/formula-that-is-published-again-briefly-takes-the-wrong-child.mjs).

**The cause.** The leader puts a table's records in order only if some formula depends on that. So its pass begins once the version is in force, and takes about half a second.

**Why it is open.** The read mends itself, and no fix was tried.
