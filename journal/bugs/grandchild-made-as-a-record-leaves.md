# A grandchild that is made while a record's departure is being saved stays on show

**How it showed.** In a review of [the fix for a child](child-made-as-its-parent-leaves.md). While the SDK saves a job's departure, an app gives the job a photo, and in a second edit gives the photo a tag.
The photo is hidden, and the tag is shown without it. So is a tag that is made for the hidden photo later. Both are hidden if they were queued before the departure.

**Cause.** An edit notes only those of its parents that the space has stored. The photo is pending, so the tag's edit notes none, and is not marked.

**Fix.** It no longer takes a mark on the grandchild's edit. In both clients, a pending record is hidden whenever its parent is a pending record that is hidden. The Go client had the fault for a tag that was made later.

**Test.** "a grandchild that is made while a record's departure is being saved goes with it" and "a grandchild that is made for a hidden child is hidden too" in `js/client/test/restores.test.ts`, and `TestAGrandchildThatIsMadeForAHiddenChildIsHiddenToo` in `client/restore_test.go`.

**Cost.** To show a pending child, the SDK looks up its pending ancestors.

**Review.** Its tests fail with the fix undone. In random stories on a real node, no pending child was hidden while its parent was on show. Those had no moves and no grandchildren.
