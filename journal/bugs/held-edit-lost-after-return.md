# A held edit was emptied, or undid its device's later write

**How it showed.** If the record had moved away and back, a held edit was listed as applied and wrote nothing. If the record had moved, or somebody had overwritten the device's later write, the held edit put its old value back.

**Cause.** The shard looked for the device's later writes among the record's cells. A move renumbers those, and takes them away, and a later write prunes them.

**Fix.** The shard notes it when a device replaces a field of a record for which it has had an edit held. The notes are marks, so they move with the record, and the space that applies the held edit reads them. A write to a later version of the same field counts too.

**Test.** `TestAHeldEditYieldsOnlyToTheLaterWritesOfItsDevice` in `internal/shard/space/again_test.go`.

**Cost.** In a space that has had a held edit, each applied op reads one more small row. A mark has a count.

**Review.** A held write to a whole field was tried against a later write to one of its parts, before and after a move. It overwrote that part, which is [now fixed](held-write-overwrites-later-part.md).
