# An edit showed one value until it was saved, and then another

**How it showed.** The audit failed now and then. An old app cleared a code that its own pending edit had merged with a colleague's. For a few milliseconds it read "ABC-".

**Cause.** An op names the pending edits that it follows only when it is saved. Until then the SDK did not [rebase](rejected-change-comes-along.md) it, and a lens that loses detail made a part look changed.

**Fix.** An op on a record that has a pending write is shown as on top of it.

**Test.** "an edit on top of a pending one shows the same before it is saved as after" in `js/client/test/arrays.test.ts`.

**Cost.** None.

**Review.** If an unsaved op is not shown as on top, the test fails.
