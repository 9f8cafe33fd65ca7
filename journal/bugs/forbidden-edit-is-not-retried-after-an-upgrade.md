# A forbidden edit is not retried after an upgrade

**Found by** an independent test of the clients.

**How it showed.** A change of a title was rejected for lack of access. It was not retried when access returned, because a newer version had a pending change to another field.

**Cause.** Both clients took any two edits of one record in different versions for a clash.

**Fix.** Two writes clash only if lenses connect their slots.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** None.
