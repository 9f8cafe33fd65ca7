# A rule cannot read the parent of a child's row

**Who found it.** An independent test of release 0.4 as a new customer would use it, by a model.

**How it shows.** If a child names its job by a cascading reference, `rules publish` refuses a rule on it that reads `parent`. A child that was made by `extract` can have one. See [the script](../../lab/open/user/rule-cannot-read-the-parent-of-a-child-row.mjs).

**The cause.** By reading, rules get `parent` only from `ParentOf`, which knows lists and extracted lists.

**What was done.** The rule was wanted to keep a writer with a part from other people's children. A part's writes are now guarded by default, and the guide to rules was corrected.

**Why it is open.** A fix would change what a rule means in Go and TypeScript, and the nodes and SDKs of 0.4 would refuse such a rule. It was not tried.
