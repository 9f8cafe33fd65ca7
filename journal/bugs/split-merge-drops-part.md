# Two corrections to an address merge, and the street is gone

**How it showed.** With the README's own split, a new app entered the street "Flat 2, 5 High St", the city Leeds and the postcode LS1. It then corrected the city to York, while an old app, offline, changed the address to "Flat 3, 5 High St, Leeds, LS1". Every version then read "Flat 3, York, LS1", with no conflict.

**Cause.** The lens cut the old app's base and value at the first two separators, but the record's parts had been written otherwise. The merge compared pieces that did not correspond, and put York in place of "5 High St".

**Fix.** A merge now cuts the base in the way that agrees best with the record's parts, and the value to agree with the base (`recut.go`). This holds for `split` and `merge`, by separator or by pattern.

**Test.** `spec/vectors/lenses/recut.yaml`.

**Cost.** A merged write looks at up to 256 ways to cut its text when it is read.

**Review.** A second reader tried the other order of arrival, backlogs, writes on top of another edit, changes to two and to all three parts, a whole that merges as text, and forks. Most of those still cut the text wrongly, and [are now fixed](whole-write-recuts-parts.md). A fault run also showed that the reference judged a conflict by the base as the lens cuts it, where the specification recuts it. The reference was corrected, and `TestTheReferenceAllowsTheConflictsOfAWholeThatIsRecut` shows it.
