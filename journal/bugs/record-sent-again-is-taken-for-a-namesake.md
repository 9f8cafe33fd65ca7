# After a second restore, a record that was sent again is taken for a namesake

**How it showed.** In the promise check's runs of restores, with seeds 9010 and 9012. A restore lost a record, its author sent it again, and the next backup had it. After the next restore, five edits that had been made to it on older copies were rejected as `record_missing`, and so was every retry.
Two of them were to an entity. In another case a device hid the child that its own edit gave such a record, until just after the server had applied that edit.

**Cause.** A record's identity is the position of its create, so the record gets another when it is sent again. The server and the device allow for that only if the record is newer than the restore that they take to have lost it.
That is the last restore before the edit's position, which may be a later one than that which lost the record.

**Fix.** [Records now have lasting identities](positions-cannot-tell-namesakes-apart.md), and a create keeps its own when it is sent again. An entity is known by its id alone.

**Test.** The random stories of `internal/shard/space/identity_test.go` send lost creates again between several restores. The story that showed it with real devices passed too.

**Cost.** None.

**Review.** We played 400 more of the server's random stories, with new seeds, and no edit reached another record than it named. We used no real devices.
