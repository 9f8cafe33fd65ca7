# A removal over HTTP takes a colleague's unseen addition in silence

**How it showed.** In the promise check's run of clashes, with seed 8141 on one node and no faults, episode 134 lost a tag with no conflict. An HTTP writer and a device had both added it. The HTTP writer
then removed it, with a `base` and with a `seen` from before the device's addition. The same removal from a device is a conflict.

**Cause.** Not known for certain, since this was found from outside. The guide to HTTP says that a write is no conflict if the field still has the value in `base`, and here it has, because the second addition changed nothing.
The guide to migrations says that this very case is a conflict. The two cannot both hold.

**Fix.** None yet. Nothing has been tried.

**Test.** `lab/bugs/http-removal-of-unseen-addition.test.js`, which is expected to fail.

**Cost.** None.
