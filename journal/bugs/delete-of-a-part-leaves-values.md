# A delete of a part left some of its values

**How it showed.** In a review of [the Go client's unchanged values](go-writes-unchanged-values.md). A migration had extracted `hours` and `fault` into a collection of their own, and a new app deleted a record of that.
The hours, which it read as null, still read "a day or two" in an old app, after a delete in Go or over HTTP. In Go, a fault that a colleague had written unseen stayed too, with no conflict. The SDK cleared both.

**Cause.** Such a delete becomes an update that clears each field. A null that showed already was then taken for a value that is only sent back.

**Fix.** Nothing is left out of an update that stands for a delete, even if its base says that a field is clear. On a device that base is compared as any delete's is.

**Test.** `TestADeleteOfAPartClearsWhatShowsAsClear` in `client/forms_test.go`, and `TestADeleteOfAPartClearsWhatItsVersionCannotShow` in `internal/edge/api/forms_test.go`.

**Cost.** None.

**Review.** The Go test fails with the fix undone. A Go device deleted a part in 30 ways: with no base, from a form, and with an update of it in the same edit, while a colleague changed a plain field, an unreadable text, a sum, a merged text or the parent, heard of or not.
Each field was cleared, except that a word added to the merged text stayed, as it should. An unseen write was a conflict, unless the device had it and it read as null, just as the form did. A delete of an array's item from a stale form is still a conflict. Nothing broke. The HTTP path was only read.
