# In Firefox, a tab that stops in the middle of a commit holds up the others

**How it showed.** With one script stuck just after it had asked for a commit, another could not save for as long as that lasted. Nothing is
lost.

**Cause.** Without `commit()`, a transaction waits for its page. Firefox cannot be trusted with `commit()`: it goes on to commit although a
request has failed.

**Fix.** In such a browser a small worker makes the requests, without `commit()`. It goes on while its page stands still. A first attempt
had put the guard on the revision last, where Firefox does abort. But a write that the quota refused was then left out, and the rest committed.

**Test.** "in Firefox, a tab that stops in the middle of a commit holds up no other", and the test after it, in
`js/client/test/engines/engines.test.ts`. `make test-browsers` runs them.

**Cost.** In Firefox each tab has a worker, and rows are copied once more. A page whose content security policy forbids workers from `blob:`
commits as before, and can still hold up the others.

**Review.** With two real tabs, in Firefox and in WebKit, a commit took under 25 ms while the other page was stuck just after its own. But [reads and files still held up the others](stopped-tab-blocks-reads-and-files.md), which is fixed.
