# A live search kept the last user's records on the screen for a moment

**Found by** an independent test of users and tokens.

**How it showed.** After a change of user, `watchSearch` called its listener only once the next search had ended.

**Cause.** A search works in slices, and nothing cleared its last result.

**Fix.** The listener is given an empty result as soon as the user changes.

**Test.** [search.test.ts](../../js/client/test/search.test.ts).

**Cost.** None.
