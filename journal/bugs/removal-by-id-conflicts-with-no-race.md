# A removal in a record that was saved by id was a conflict, although nothing had raced

**Found by** an independent test of the fixes to saves.

**How it showed.** A synced device removed a tag from a list with `update(id, { ...get(id), tags })`.

**Cause.** Since an earlier fix, a whole copy counted as having seen none of a colleague's work in an entry.

**Fix.** It is [fixed in part](fresh-whole-copy-has-a-needless-conflict.md). The conflict stays if a colleague added or changed the entry after the record was created.

**Test.** `lab/bugs/dating-forms.test.js`. The conflict that is left [is needed](../known-bugs/forms.md#proofs), and is tested in `lab/bugs/copies-of-unknown-age.test.js`.
