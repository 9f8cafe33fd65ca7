# An amendment moved a repair whose create had been held

**How it showed.** A van's create of a repair was held. The office created the same repair, and the van corrected its title. The held create was then applied, and once the partition's condition was amended, the record was among the jobs.

**Cause.** A create that loses a set, because that has been replaced or applied already, becomes an update with no fills. So it lost [its pin](second-create-ends-a-pin.md), while its write of the kind ended the record's.

**Fix.** The update keeps the pins, and is applied as a second create is.

**Test.** `TestWhatIsLeftOfAHeldCreatePinsItsRecord` in `internal/shard/space/held_test.go`, and "appends last the pin of an update that is left of a create" in `js/client/test/lens.test.ts`.

**Cost.** Nodes and devices must upgrade together.

**Review.** Its test fails without the fix. The record also stayed among the repairs if it moved before or after the correction, if it came back, and if the create was a retry of which a part had been applied, at home or after a move. A writer can send an update with a pin of its own, but could send the same as a create. We did not run the SDK's part.
