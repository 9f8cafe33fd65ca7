# An old app gets round a rule on an embedded list

**How it showed.** Version 2 embedded `readings` in `jobs`, and a rule refused every delete of `jobs.readings`. Version 1's delete was refused. Its update that cleared the reading's `job`, or named a job that does not exist, was applied, and the reading left the list. Another rule refused any create or update of a job that changes `readings`. Version 1 created a reading first and its job second, and the job then had the reading. A record that leaves a filter is judged as a delete, as it should be.

**Cause.** The rules took an item to be in its list whenever the item was live, and judged its parent only if that was live. A version that shows the list as a collection can write any text in the link.

**Fix.** An op that takes an item from a live parent to none is also judged as its delete, and the reverse as its create. A change under a deleted parent is judged by that parent's rules, since a restore would show it. An item that names a parent which does not exist is judged as part of that parent's creation, once the edit's last op has been seen. If the parent still does not exist, a rule that reads its values and does not name the list is left for the parent's own create. Otherwise it would refuse an app that simply saves the child first.

**Test.** Two stories in `spec/vectors/rules.yaml`, for Go and for the SDK: "an item that an old app takes out of a list is deleted", and "an item that an old app makes before its parent".

**Cost.** An op on a list that has rules looks up its parent's status. Some edits that were allowed are now refused.

**Review.** Both stories fail without the fix, in Go and in the SDK. I tried rules that read `parent`, and lists inside lists, with the child made before or after its parent. That found two bugs, now fixed: [a rightful removal was refused](item-leaves-list-under-no-parent.md), and [an inner list still got round a rule](nested-orphan-gets-round-rule.md).
