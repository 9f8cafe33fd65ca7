# Two corrections to an address merge, and the street is gone

**How it showed.** With the README's own split, a new app entered the street "Flat 2, 5 High St", the city Leeds and the postcode LS1. It then corrected the city to York, while an old app, offline, changed the address to "Flat 3, 5 High St, Leeds, LS1". Every version then read "Flat 3, York, LS1", with no conflict. Even with no race, the old app's correction turns the city into "5 High St" and the postcode into "Leeds, LS1". A `merge` step does the same: corrections to both ends of "Ada van Dyke" gave "Ida Dijk".

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/split-merge-drops-part.test.js`, which is expected to fail.

**Cost.** None.
