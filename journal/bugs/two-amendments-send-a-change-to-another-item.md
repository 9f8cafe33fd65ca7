# After two amendments, a change went to another item

**How it showed.** Two lenses in a row converted the lengths of pipes that have no key, and both were wrong. A new app removed the shortest pipe. Once both lenses had been amended, that pipe was back and the longest was gone, with no conflict. It took no race.
A review of [the fix for one lens](amend-sends-a-change-to-another-item.md) found it. Of 300 random histories, 132 read otherwise than under right lenses, 28 of them with no conflict.

**Cause.** Each former lens was tried with the present form of every other. No app had ever seen that mixture, so the write's base fitted none, or fitted the wrong items.

**Fix.** The fold tries all the lenses as they stood just before each amendment (`model/lens/amended.go`). The specification, Go, TypeScript and the reference agree. Now 9 or 10 of those histories differ, as with one lens, and each has a conflict.

**Test.** `TestTwoAmendmentsLeaveARemovalOnItsItem` in `model/lens/amended_test.go`, and a story in `spec/vectors/lenses/items.yaml`. Half of the histories of `lenstest.PipesHistory` now have two lenses. Go and TypeScript agreed on 300, and on 65 of them TypeScript differs without the fix.

**Cost.** A lens is tried once for each amendment of its family that found it in a former form, where it had been tried once for each such form. An array with only one amended lens reads as before.

**Review.** A second reader saw the test fail without the fix, and ran 400 random histories in Go, with three lenses, no races, and edits between amendments. In 65 the pipes ended wrong. One was reduced to two lenses, and [this fix has caused it](change-between-amendments-goes-to-another-item.md).
