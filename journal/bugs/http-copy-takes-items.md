# To copy a record over HTTP empties the original's lists

**How it showed.** A program read a record over HTTP, and created another with the same values. The items of its list had their ids, as every read gives them. The create was applied, and the original's list was then empty, with no conflict. The SDK copies such an item under a new id, and the guide to imports warns of it, but the HTTP guide says nothing.

**Cause.** Each item of a whole list became a create with the id that it had. For an item that exists, that is an update of its parent.

**Fix.** If another record has the item, the list gets a copy, as in the SDK. The copy's id follows from the item's and the new parent's, so the same list can be sent again. An edit that also writes the other record's list without the item still moves it. The Go client shares the code.

**Test.** "a copy of a record leaves the original its items", in `TestWritesOfWholeLists` in `internal/edge/api/lower_test.go`.

**Cost.** A request whose lists name items takes one more read. An edit that names an item which exists takes its own round trip.

**Review.** A second reader copied nested lists, sent the copy twice, copied a record that had moved away, and made two copies in one edit and in one request. Each original kept its items.
