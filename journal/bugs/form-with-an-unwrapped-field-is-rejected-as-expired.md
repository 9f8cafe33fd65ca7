# A form that filled an unwrapped field was rejected as expired

**Found by** an independent test of the clients.

**How it showed.** Ana's form showed the field empty. Bo's value reached her device, and she saved another. The whole save was rejected, because its record "was deleted and has expired".

**Cause.** The op on Bo's entry had the form's cursor, which is from before that entry was made. The server took it for an op on an earlier record with that id.

**Fix.** The op has the present cursor, and says that only its base was seen of the field. The save is applied, with a conflict.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** None.
