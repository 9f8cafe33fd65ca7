# Three creates of a live id were not updates

**How it showed.** Over HTTP and in Go, a create of an extracted array's item under another parent doubled it and changed the first one's id. A create that set an unwrapped field to null was acknowledged and ignored.
In the SDK too, a create of a union's `a@emails` made a third record.

**Cause.** To spare a search, a create looked for its item only in the parent that it named, and took a union's id as it was. An empty list in a create was taken to need no records.

**Fix.** A create looks for its item in the whole collection, once for each edit, unless old apps choose the ids or the request has `onlyNew`. It finds a union's row by a marked id. A create that empties a list which is one value is lowered against the record, if that exists.

**Test.** `TestACreateOfAUnionsMarkedIDIsAnUpdate`, and the creates in the two tests before it, in `internal/edge/api/forms_test.go`. For the SDK, "a create of a union's marked id is an update".

**Cost.** In Go and over HTTP, an edit that adds an item reads every record that could hold it, as a change to an item whose id an app chose already did.

**Review.** The three reproductions agree in TypeScript, in Go and over HTTP. The SDK's test fails with its fix undone.
A second review imported rows twice into an extracted array and a union, with shared and marked ids, and got the same records as before the fix. An import of 2,500 items took 15 s and one of 10,000 took 61 s, both before and after.
Without `onlyNew`, 1,000 creates of items in 100 records took 102 s, against 82 s before, in one run on a busy machine.
