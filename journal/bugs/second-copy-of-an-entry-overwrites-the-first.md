# A second copy of another record's entry wrote over the first

**Who found it.** An independent test of the clients and connectors, by a model. Release 0.4 has it too, in Go, Kotlin, Swift and over HTTP.

**How it showed.** A form added a template's seal with the quantity 2, and a later form added it again with 5. The job had one seal, of 5.

**Cause.** A copy's id is derived, so that a list which is sent again makes no second one. The search for that id stopped at any live copy, even one that the list also names by its own id.

**Fix.** It passes over a copy that the list names. To send the same list again still finds the second.

**Test.** `TestASecondCopyOfAnEntryIsAnother` in [put_back_test.go](../../client/put_back_test.go).

**Cost.** None.

**Review.** An independent test, by a model, sent a list with a second copy twice over HTTP, and that made no third. It found that [the first copy's author then wrote to the second](form-goes-on-in-a-colleagues-copy-of-an-entry.md).
