# Two tabs garbled a text that merges

**Found by** an independent test of the clients.

**How it showed.** Ana typed at the end of a text while her second tab put words at its start. In four of six tries in Chromium, letters were lost or misplaced, with no conflict.

**Cause.** A pending text showed as it was written. So a write that one tab had made before it heard of the other's hid that one, and the next write was made on the shortened text while it claimed to have seen both.

**Fix.** A pending text shows the changes of the device's own writes beneath it, if a word that neither has touched lies between them. By reasoning, two tabs that change neighbouring words within the same few milliseconds can still do this.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js).

**Cost.** None.
