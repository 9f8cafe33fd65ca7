# An old app gets round a rule on a list by way of an inner list

**How it showed.** Marks were embedded in readings, and readings in jobs. A rule limited who may change a job's `readings`. While a reading named a job that did not exist yet, anybody could add a mark to it, and the job then had that mark.

**Cause.** Only the op's own item was [judged as part of a missing parent's creation](old-app-gets-round-rule-on-list.md), and not the items above it.

**Fix.** That holds at every level.

**Test.** "an item of an item whose parent does not exist yet is a change to that parent" in `spec/vectors/rules.yaml`, for Go and for the SDK.

**Cost.** None.

**Review.** I tried three levels of lists, with an item made before its parent, deleted, or brought under the orphan with an item of its own. Each was judged by the rule, and that is now a story.
