# A conflict was listed again after its record had moved

**How it showed.** A new random test found it. A device listed one conflict two or three times, and one that had been dismissed came back.

**Cause.** A record takes its conflicts along, under new positions. A download of the new space brings them, and the device took them for
new ones.

**Fix.** Both clients name a conflict by what no move changes, and list one copy of each. They remember the last 10,000 that were dismissed.

**Test.** "a conflict that a download brings with its moved record is listed once, and stays dismissed" in
`js/client/test/consistency.test.ts`, and `TestAConflictThatComesAgainWithItsMovedRecordIsListedOnce` in `client/queue_test.go`.

**Cost.** Format: a device stores a short row for each dismissed conflict, up to 10,000. An older Go client refuses a store that has one.

**Review.** If either client lists every copy, its test finds two.
