# A sum that release 0.3 left wrong stays wrong

**Who found it.** [The review of the fix to `rollback --amend`](../known-bugs/refusals.md), by a model.

**How it shows.** A wrong lens shows 2 m as 20, and Ana types 3. The version is rolled back with `--amend` under 0.3, which leaves the sum wrong, with no conflict. It stays so after the upgrade. `migrate review` lists its edits, but only when asked. See [the script](../../lab/open/admitted/sum-that-03-left-wrong-stays-wrong.mjs).

**The cause.** By reading, the repair of 0.3 has replaced the logged cells in which a replay looks for the figure that misled the author.

**What was tried.** [An equivalent amendment](../known-bugs/server.md) replays those edits, and does not mend them.

**Why it is open.** The cells could be computed again with the former lens, but nothing in the catalog says which release made a rollback.
