# Edits to a moved row were not applied after an offline upgrade

**Found by** an independent test of the clients.

**How it showed.** Offline, Ana corrected a name. After an upgrade that made it a row, she moved that to another job and gave it a role. The role became a conflict with herself.

**Cause.** Her device knew the row by an alias, which stayed in the job that it had left.

**Fix.** A move takes the alias that its author used to the new record.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js).

**Cost.** The note of such a move has one more field at its end, which release 0.2 does not read. The id of the row still changes at the sync.
