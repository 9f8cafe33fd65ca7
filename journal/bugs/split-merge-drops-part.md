# Two corrections to an address merge, and the street is gone

**How it showed.** With the README's own split, a new app entered the street "Flat 2, 5 High St", the city Leeds and the postcode LS1. It then corrected the city to York, while an old app, offline, changed the address to "Flat 3, 5 High St, Leeds, LS1". Every version then read "Flat 3, York, LS1", with no conflict.

**Cause.** The lens cut the old app's base and value at the first two separators, but the record's parts had been written otherwise. The merge compared pieces that did not correspond, and put York in place of "5 High St".

**Fix.** A merge now cuts the base in the way that agrees best with the record's parts, and the value to agree with the base (`recut.go`). This holds for `split` and `merge`, by separator or by pattern. An old app's write that merges with nothing is still cut as the lens says, so text may move to the next part, though none is dropped. The guide now says so.

**Test.** `spec/vectors/lenses/recut.yaml`.

**Cost.** A merged write looks at up to 256 ways to cut its text when it is read.
