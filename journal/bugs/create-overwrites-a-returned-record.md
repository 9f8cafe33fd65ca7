# A create overwrites a record that its author saw leave, and nobody is told

**How it showed.** In `make promises-restores-3 SEED=9874`, as D49 in three reads, and then with a real node and no restore. Ana makes a job, and sees the office move it away. Offline, she gives its id to a new one. The office moves the first back, and her create replaces its values, with no conflict.
The run had moved the job twice only by accident, but any office may, so the check was right.

**Cause.** A create of an id that exists is an update. It is a conflict with the values of a record that has arrived since, but not with those that its own author wrote.

**Fix.** If a record had left before a device's create was made, and one has arrived since, the server marks the create's writes as disputed. Each is then a conflict with whatever it replaces, also if that record has moved on again. The two records [still become one](create-merges-with-a-returned-record.md).

**Test.** `TestACreateThatMeetsARecordWhichHasComeBackIsAConflictWithItsAuthorsOwnValues` in `internal/shard/space/identity_test.go`.

**Cost.** In a space that a record has left, each create of a device takes one more lookup.

**Review.** The test fails without the fix. We tried a crash before the create, a sum, an edit on top, a colleague's write, a deleted job, and round trips before and after the create was made. Each replaced value was one conflict, and a job that stayed away gave none. A value that the create only repeats is now a conflict too, with equal sides. The loss is still silent [after 64 more departures, or beyond 256 fields](returned-record-is-overwritten-beyond-two-limits.md).
