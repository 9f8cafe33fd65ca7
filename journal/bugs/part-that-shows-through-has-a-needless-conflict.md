# To change a part that showed beside a pending write was a conflict

**Found by** a review of [the fix that shows such parts](pending-write-hides-a-colleagues-part.md).

**How it showed.** The new city that Bo had written showed beside a pending street. Ana changed that city, and both had a conflict.

**Cause.** A pending write holds back the cursor of every part.

**Fix.** The server takes a part as seen if the cursor of the record had reached it, the base has it, and the pending writes of its author had changed only other parts. An earlier attempt lacked the last condition, and the laws then found untold losers. The judges of both laws had assumed that a pending write hides every part. They now accept a part that was on show, and that its reader had not typed herself.

**Test.** Two tests in [shown_test.go](../../model/resolve/shown_test.go).

**Cost.** None. The conflict remains if that pending write is rejected.
