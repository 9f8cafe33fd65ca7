# A Go form replaced a colleague's unwrapped field in silence

**Found by** an independent test of the clients.

**How it showed.** The form showed the field empty. Bo's value reached the device, and the form saved another, with no conflict.

**Cause.** The form's view lacked the new entry, so the op on that got the present cursor.

**Fix.** Such an op says that it has seen nothing of the entry.

**Test.** [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** None.
