# A form that was restored and saved again doubled its new entry

**Found by** an independent test of the clients.

**How it showed.** The entry had an id of the app's own. After a relaunch the same save added a copy under a new id.

**Cause.** A live entry that the form had not shown was always taken for another list's.

**Fix.** One that is in this very list is updated. The form claims to have seen none of its values. That at first counted a sum twice, as an independent test showed. So a sum is compared with its present figure, and the save fails as `invalid` if that has changed since the entry was made and is not the form's.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** None.
