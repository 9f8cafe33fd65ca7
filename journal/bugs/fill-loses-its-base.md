# To save a whole record undid a colleague's change to a field that has no lens

**How it showed.** Ana, offline, saved a job by `create` with a new title and the site as she had it. Bo changed the site meanwhile. Her edit put the old site back, as a conflict. [The fix that should have prevented this](upsert-overwrites-unseen-detail.md) worked only for a field with a lens or a merge rule.

**Cause.** Only its base marks a set as a fill. A device leaves out the bases of plain fields when it sends an edit, when the edit is too large, and for numbers when it makes an edit again with no ticket.

**Fix.** In all three places, the SDK and the Go code keep the base of a fill.

**Test.** "nor does it undo a colleague's change to a field that has no lens" in `js/client/test/arrays.test.ts`, and `TestAFillKeepsItsBase` in `model/lens/merging_test.go`.

**Cost.** A fill takes a few more bytes to send, or its size again if it is a map. So to save an unchanged map of over half a megabyte by `create` is refused as too large.

**Review.** We came upon the same fault in a create that is made again after `writer_forgotten`, which put a colleague's number back to its default. `TestACreateThatIsMadeAgainWithNoTicketKeepsItsFills` in `model/lens/ontop_test.go`, and its twin in `js/client/test/lens.test.ts`, fail without the fix.

A second reader saved a record by `create` twice, across a relaunch, with the first save rejected and retried, while a colleague changed a text, a number, an array and a map. All four changes stayed. The tests fail without the fix, in Go and in the SDK. The SDK's part for an edit that is too large now has one too: "keeps the fills of a create that is too large for all its bases" in `js/client/test/lens.test.ts`.
