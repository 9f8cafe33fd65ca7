# A hidden text that has a formula merges with no conflict after a refused write

**Who found it.** An independent test of [the fix for such writes to hidden fields](write-after-a-rejected-one-conflicts-in-a-hidden-field.md), by a model. A node of release 0.4 gives the conflict.

**How it shows.** The rules hide a merged text from Ana, and the office has written it. Offline, she writes it twice, and a rule refuses the first edit. She may see the text by the time that she syncs. It ends with the office's words and her second write. There is a conflict if the field has no formula, and none if it has one. See [the script](../../lab/open/scopes/hidden-formulas-text-merges-with-no-conflict-after-a-refusal.mjs).

**The cause** is not traced. If neither write is refused, both kinds of field end with that text and no conflict. So it may be the conflict that is needless, and the script takes release 0.4 as its guide.

**Why it is open.** Nothing is lost, and it was confirmed at the end of the work on this release. No fix was tried.
