# A pending child showed below an unrelated record that arrived in another space

**How it showed.** In the promise check's run of restores, with seed 8625 and no restore. Ana gave a job a child, and another job with its id then moved into a second of her spaces. Until her edit was applied, her device showed the child there too.

**Cause.** When a record arrives, a device counts among its records the children that pending edits give to any record with that id. A barrier then showed that the parent was unrelated, but the children stayed on the list.

**Fix.** A new child whose parent has proved to be unrelated is passed over, and so are its own children. The SDK and the Go client both do so.

**Test.** "a pending photo does not show below a namesake of its job that arrives in another space" in `js/client/test/moves.test.ts`, and `TestAPendingChildDoesNotShowBelowANamesakeThatArrivesInAnotherSpace` in `client/namesake_test.go`.

**Cost.** None.

**Review.** On a real node, with the Go client: the child was given to another parent; a second child's parent really moved to that space too; and the namesake left again before the true parent came. Each child showed once, in the right space. The SDK was only read.
