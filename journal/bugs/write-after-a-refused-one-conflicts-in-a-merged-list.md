# A write after a refused one has a needless conflict in a merged list

**Who found it.** An independent test of [the fix for such writes to hidden fields](write-after-a-rejected-one-conflicts-in-a-hidden-field.md), by a model. A node of release 0.4 does not have it.

**How it shows.** A list has one step. Offline, Ana replaces it, and then replaces her own. A rule refuses the first edit. The list ends with the old step and her second, as in 0.4, but there is also a conflict, although nobody else has written. See [the script](../../lab/open/scopes/write-after-a-refused-one-conflicts-in-a-merged-list.mjs).

**The cause** is not traced. It needs no hiding and no scope. The same story has no conflict in a merged set, a merged text or an array of objects.

**Why it is open.** Nothing is lost, and it was confirmed at the end of the work on this release. No fix was tried.
