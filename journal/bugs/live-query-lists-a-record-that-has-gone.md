# During a catch-up, a live query can list a record that has gone

**Who found it.** It was a known issue of release 0.4, for which a model wrote a script.

**How it shows.** For 200 ms or more, the query's latest result has a job that `get` no longer finds, and an edit to that throws: `lab/open/admitted/live-query-lists-a-record-that-has-gone-during-a-catch-up.mjs`.

**Cause.** Live queries [rest between batches](../changed-query-pacer.md), while reads and edits go by the store.

**It is open,** and no fix was built. To know that a listed record has gone takes the very work that the rest avoids. To end the rest at any batch with a delete would end nearly every rest, since each removal of a list's entry is one. To end it only for a listed id misses a record that its parent or a filter hides, and needs more room than the SDK has.
