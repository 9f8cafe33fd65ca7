# To save an item unchanged repeated half of its rejected move

**How it showed.** A device moved a part to a job whose array had never been set, and that was rejected. Before it heard so, it saved the part again with the same job. The part was then in both jobs, with no conflict.

**Cause.** The second edit's value was its base, and such a write is stored whole if it meets no value. [The earlier fix](rejected-move-doubles-item.md) covered only writes that a relocation had changed.

**Fix.** A write that changes nothing is relocated too, if a rejected move of its author had brought an item to that record.

**Test.** `TestToSaveAnItemUnchangedDoesNotRepeatItsRejectedMove` in `model/lens/relocate_test.go`.

**Cost.** The server reads the record for such a write.

**Review.** Its test fails without the fix. We played 168 variants: with ids, with a key and with none, with and without a lens that converts, and with the second job's array unset, empty, filled, or filled unseen.
After the rejected move, the device saved the part unchanged, once or three times, saved the whole array as an old app, changed the part and saved it again, or added and removed another. The part always ended once, in its first job.
