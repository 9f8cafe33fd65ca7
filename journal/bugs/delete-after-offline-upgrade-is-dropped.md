# The delete of a row was dropped after an offline upgrade

**Found by** an independent test of migrations.

**How it showed.** Offline, an app changed [A, B] to [C, B] and then [C, B, A]. It upgraded to a version with rows, and deleted A. The delete was applied, and A stayed.

**Cause.** The server took C for a rewording of A, so the device's id for the new A was the server's for C. Both were known as aliases, but the server also took that id for a second name of C, and dropped it.

**Fix.** An id that is an alias in a write does not also name the item which has it.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js).

**Cost.** None.
