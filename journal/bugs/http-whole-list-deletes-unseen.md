# A whole list that was written over HTTP deleted an item that its writer had not seen

**How it showed.** An office program read the tags, and a device then added one. The program wrote its tags back with both `seen` and `base`, and the new tag was deleted.

**Cause.** The node compared the write with the list as it was then, and used neither.

**Fix.** The node compares it with the list as its author saw it: the base, or else the items that were there by `seen` and the writer's own. An item that a colleague has removed stays removed.

**Test.** "a cursor spares what came after it" and "a base spares what it lacks" in `internal/edge/api/lower_test.go`.

**Cost.** None.

**Review.** A write with a base reordered the list, kept an item that a colleague had removed, and removed one that the colleague had changed. The colleague's new item stayed, the removed one stayed removed, and the clash was a conflict. The test fails without the fix.
