# A rollback with an amendment overloaded a busy cluster

**Found by** [the runs of the whole fleet](../the-customers-fleet.md).

**How it showed.** Throughput fell to between an eighth and a third, and returns took two to four minutes at p99.

**Cause.** Most of the cost was around the repairs. Every leader forgot its marks and heads, repairs cut backlogs into pieces, and each follower decoded each repair. [The journal](../a-rollback-under-load.md) has the profile.

**Fix.** Those are gone, and the sweep is paced by its work. **It is only lessened:** returns wait about a quarter less on one machine, and a repair still logs its whole record. [A script](../../lab/open/limits/amendment-slows-a-busy-clusters-returns.mjs) shows what is left.

**Tests.** Those in `internal/shard/decide/amended_test.go`, which count derived heads and logged changes, `TestADepartureIsToldFromARepairWithoutDecodingItsRecord` and `TestASweepRestsInProportionToItsWork`.

**Cost.** On a full node the sweep ends later, so records that nobody edits stay unrepaired for longer. Folds make the checkpoints that repairs did.
