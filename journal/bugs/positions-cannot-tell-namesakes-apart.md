# After a restore, positions cannot tell which record an edit is for

**How it showed.** Each review of [the fix for edits that reached a namesake](restore-sends-an-edit-to-a-namesake.md) found another story in which one still did: after an unsafe recovery, after two restores,
when a new record had taken a lost one's id, or when the namesake had left again. Others [lost their values to a namesake's erasure](erased-namesake-takes-a-lost-records-edit.md). A create that was sent again also changed the earlier record whose id it had taken.

**Cause.** A record's identity was the position of its create, and a restore gives those positions out again. A record that was made again had a new identity, so the server had to guess from restore points which records were the same.

**Fix.** A create now carries its record's identity: 32 random bits, or a hash of its writer and number. No move changes that, and it is the same when the create is sent again. Every op names the identities of its record and its parents when it is made.
An op with no `seen` goes to the record that it names, or is rejected and kept. A space notes the identities of each record that leaves or is erased, with a position that then stands in for `seen`. The guesses are deleted, on the server and in both clients.

- If two devices each create one id on purpose, the second create changes the first one's record, and its identity becomes an alias. So the edits of both reach it.
- The first of those creates may be lost for good. A first attempt then rejected the edits to its record for ever, which the promise check's run of restores showed with seed 9101. They now go to the record that the second makes, unless its author had seen the first leave.
- An entity is known by its id alone. An item of an extracted array is written through the record that holds it, and goes by that one's identity.
- A create is rejected as `id_taken` if the restore has brought back a record that its author had seen leave. That takes a restore point, which [an unsafe recovery now notes too](create-after-a-recovery-changes-a-namesake.md).
- A device that goes over to another cluster drops the names, since imported records have new identities. Edits from an older store have none, and go by their ids.

**Test.** `internal/shard/space/identity_test.go` plays 100 random stories of creates, aliases, moves, erasures, restores and unsafe recoveries against a model, and 1,500 passed once. `TestAnEditFromBeforeARestoreReachesNoNamesake` has the stories that were open.
For the clients, see `TestAnEditSaysAfterARestoreWhichRecordItMeans` in `client/restore_test.go`, and "a create keeps its identity when it is sent again, and later edits name that" in `js/client/test/restores.test.ts`.

**Cost.** The formats and both protocols have new numbers. A create grows by 7 bytes and a record by 6, which do not compress. Other ops grow only on the device, and on the wire after a restore. A backlog from before a restore takes one more proposal for each batch, whose records are read.
The SDK's core has passed 131,000 bytes, and its guard was raised. A move reads its records once more as they leave. If somebody makes a lost record again by hand, after a sync, it is another record, and the edits to the lost one are rejected and kept.

**Review.** The random stories and `TestAnEditFromBeforeARestoreReachesNoNamesake` fail if the server ignores names, and the tests of each client fail if it gives none. The three stories with real devices that the fix deleted from `lab/bugs` were run again, and pass.
New cases found five bugs, all now fixed: [a wrong record](resent-create-takes-a-later-namesakes-edits.md), [a forged identity](forged-create-diverts-edits.md), [values that outlived an erasure](edit-by-another-name-outlives-erasure.md), and needless rejections
[with many aliases](forgotten-alias-rejects-an-edit.md) and [after a restore](replayed-write-is-taken-for-a-namesakes.md). [A lost verdict](unacknowledged-create-takes-a-namesakes-edits.md) has since been fixed, and [two restores](restore-point-is-missing-or-ambiguous.md) are still open.
Older stores, protocol 5 and the adoption of a cluster were only read. A create from an older store has no identity, so if a later restore loses it and it is sent again, the edits that name its first record are rejected and kept.
