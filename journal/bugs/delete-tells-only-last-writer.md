# A delete told only the last two of the people whose merged work it hid

**How it showed.** Ana, Bo and Cy each added to a job's notes, and Dee deleted the job without having seen that. Ana was not told. A write that replaced the notes, or cleared a sum, did not tell her either.

**Cause.** A merged cell named its own writer and one other.

**Fix.** It also names the last write of each earlier writer that its author had not seen. A delete, and a write that merges with nothing, conflict with all of them.

**Test.** `TestEverybodyWhoseMergedWorkIsLostIsTold` in `model/lens/merging_test.go`, and "a delete tells everybody whose merged words it hid" in `js/client/test/merging.test.ts`.

**Cost.** A new flag of a cell, with a stamp for each such writer until somebody who has seen them writes the field. It keeps the last 256, so that a counter which thousands of devices share stays small.

**Review.** With no earlier writers named, the Go test fails. A delete after two moves tells just the writers whom it had not seen: `TestAMoveKeepsWhoAddedWhat` in `model/lens/move_test.go`, which fails if a move does not renumber them.
