# A held edit conflicted with its own device's delete, and not with somebody else's

**How it showed.** A van's new photo was held, and the van then deleted the photo's job. When the rule was mended, it had a conflict with itself. But if the van deleted a job and restored it, and the office then deleted it, the office was not told of the held edit (P12).

**Cause.** [The shard](held-edit-meets-delete-in-silence.md) looked for any delete by that device, at any time, of a record that the edit wrote. It did not ask who had made the delete that stood in the way.

**Fix.** The refusal is always logged. It gives no conflict if the edit is a held one, and the record's delete is by the same subject and device. The marks of deletes are gone.

**Test.** `TestAHeldEditConflictsWithEveryDeleteButItsOwnDevices` in `internal/shard/space/held_test.go`, and "a held edit conflicts with every delete but that of its own device" in `js/client/test/chains.test.ts`.

**Cost.** None.

**Review.** The Go test fails if a device's own delete is not excused. Also tried on the shard: a delete by the same user on another device, by another user of the same device, by a later launch, and by the device after the office had deleted and restored the record. Each was right. The SDK was not tried.
