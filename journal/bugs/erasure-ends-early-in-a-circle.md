# A repeated erasure of a record that had been in one space twice returned early

**How it showed.** A photo went from a to c, and then to and fro between c and d. Its erasure was cut short. A second call returned success while a still had the photo's values.

**Cause.** Each of c and d was before the other. The leader that carried on in c came to d before a, and closed the erasure there. The second call found d done.
A call that named an earlier space, in which the erasure was under way, finished only that space.

**Fix.** A node closes an erasure in no space until it is done in all. It stays open between its rounds of files too. A call that names an earlier space always follows the record to its last.

**Test.** `TestAnErasureEndsInNoSpaceBeforeItIsDoneInAll` in `internal/shard/routing/erase_test.go`.

**Cost.** One more step of the erasure's command. An erasure of over 4,096 files searches its space once for each 4,096.

**Review.** With each space closed at once, the test fails. Two callers erased a record that had gone to and fro, and whose photos took two rounds in each space. Both spaces had erased all when either call returned (`TestAnErasureOfSeveralRoundsReachesEverySpace`).
