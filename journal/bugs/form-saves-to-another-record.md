# A form was saved onto another record, which had taken its row's id

**How it showed.** A form was open on line "1" of one job. An old app created another job with a line "1", and the form's save changed that one. A union of collections with overlapping ids did the same.

**Cause.** Of two rows with one id, the first in order of source and id kept it, so a newcomer could take it. The writer found the row by its id alone.

**Fix.** In a union the row of the older record keeps the id, so a new record never takes it. Items that share an id [all add their parents](bare-id-reaches-another-item.md). A form, or an HTTP op whose base names the parent, also finds the item by its parent, and is refused if the item has gone.

**Test.** "a newcomer has the id of a row" in `spec/vectors/lenses/items.yaml`, in Go and TypeScript; "a form saves to the item that it showed" in `js/client/test/arrays.test.ts`; `TestAnItemIsFoundByTheParentInItsBase` in `model/lens/lower_test.go`.

**Cost.** Where ids overlap, a different row may have the plain id than before.

**Review.** A delete by bare id still reached the wrong item, in Go and TypeScript. That is [fixed](bare-id-reaches-another-item.md).
