# A late edit to an expired record lands on a new one

**Found by** an independent test of the HTTP API.

**How it showed.** A job was deleted and expired, and another was created under its id. Ana's offline edit to the first was applied to the second, with no conflict.

**Cause.** An op names its record only by its address, which expiry frees.

**Fix.** An op whose copy is older than the record's create is rejected as `record_missing`, and kept. A retry is applied. Our first fix missed the leader's shortcut, whose marks now have each record's position of birth.

By the code, a late create of a child still goes below the new record, since its cursor does not say which parent was meant.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** Eight bytes of the leader's memory for each indexed record.
