# A create that was applied but not acknowledged takes the edits to a later record with its id

**How it showed.** While fixing [the case in which it was acknowledged](resent-create-takes-a-later-namesakes-edits.md). A create is applied, and its device goes offline before it hears so. The record moves away, another takes its id, and somebody edits that one.
A restore loses all of this. The create is sent again, and the edit is applied to its record.

**Cause.** The space gets just the same ops if the create had never been sent, and would have merged with the lost record. That is an ordinary race, whose edits must be applied.

**Fix.** None yet. A create now says that it had made its record, which needs its verdict. The editor would have to say instead that its record had taken the id of another, and no record shows that.

**Test.** `TestAnEditToALostRecordStaysOffAnEarlierOneWhoseCreateWasNotAcknowledged` in `internal/shard/space/known_test.go` is expected to fail.

**Cost.** None.
