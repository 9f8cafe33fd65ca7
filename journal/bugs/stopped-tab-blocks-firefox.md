# In Firefox, a tab that stops in the middle of a commit holds up the others

**How it showed.** With one script stuck just after it had asked for a commit, another could not save for as long as that lasted. Nothing is
lost.

**Cause.** Without `commit()`, a transaction waits for its page. Firefox cannot be trusted with `commit()`: it goes on to commit although a
request has failed.

**Fix.** None yet. Firefox does abort if the *last* request fails, so the guard on the revision was tried in that place, and it worked. But
in the same trial a write that the quota refused was left out, and the rest of its transaction committed. That could lose an edit, which is
worse than a wait. A commit that is a single request would need a journal, which some tab must then apply in a transaction that has the same
fault.

**Test.** "in Firefox, a tab that stops in the middle of a commit holds up no other" in `js/client/test/engines/engines.test.ts`, which
`make test-browsers` runs, and which is expected to fail.

**Cost.** None.
