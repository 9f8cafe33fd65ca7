# The retry of a held edit was rejected as `parted`, although the edit had been applied

**Who found it.** [The law that each op counts once](law-of-counted-ops-fails-after-a-torn-restore.md), once in about 60 games.

**How it showed.** An edit to two records was held, and its user retried it. The server released the first copy, and applied it. One of the records then moved, and the retry arrived. It was rejected as `parted`, so the device listed an edit that had taken effect.
Nothing was lost, and another retry counted once. But a user who typed the work again would have counted it twice. It needs no restore.
The game's logs had not been kept, so this is a story that gives the same verdicts, and we have not proved that it is the game's.

**The cause.** Only a record knows which ops it has had. The edit was rejected for its records' places before any was asked.

**The fix.** The carrier already asks each record of an edit that a recovery may have torn. It now also does so for a retry or a release that writes several. If they are apart, and each has had its op, the edit is applied. To ask only the first record would be wrong, since the parts of a parted edit are retried one by one, and only some may have been applied.
A node of 0.4 leaves that part of its answer out, and the edit is then rejected as before. Our first version crashed on an edit that had no record to ask, which the package's tests showed at once.

**The test.** `TestTheRetryOfAHeldEditThatHasBeenReleasedIsAppliedWhereverItsRecordsAre`, which failed before the fix. Its other half has a first copy that was refused, whose retry must still be rejected.

**What it costs.** A retry that writes several records, of which one has moved, takes one more read in each of their spaces, and travels by itself.

**Review.** A second model played 40 stories with the TypeScript SDK, on one real node and on three: two sums, a child, a delete or an equal value, with either record moved or both, and with lost answers. Each edit counted once, and none was listed. Release 0.4 listed 24 as `parted`, and a cluster with one node of 0.4 listed 5, with the right totals.
