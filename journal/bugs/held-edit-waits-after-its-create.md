# Held edits went on waiting after their record had been created

**How it showed.** A create was held, and so were the edits behind it. An admin applied the create, and the others waited for the next change to the catalog.

**Cause.** A held edit was due only under a new revision, and the leader looked only then.

**Fix.** A held edit notes the record that it waits for. It is due once that is there, or no held edit would bring it, and the replica then tells the leader to look.

**Test.** `TestAHeldEditIsDueOnceTheRecordThatItAwaitsIsThere` in `internal/shard/space/held_test.go`.

**Cost.** A held edit's row may name a record.

**Review.** With no record noted, the test fails. On a whole node whose leader had gone quiet, the held edit was applied once an admin had applied its create, and was not if the leader ignored the replica. That run waits on the clock, so it is no test.
