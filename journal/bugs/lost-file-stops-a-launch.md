# In Chromium, one lost file of a large row made every launch fail

**How it showed.** We deleted the file in which Chromium kept one large row. The store could then not be read, so no pending edit could be reached.

**Cause.** The adapter passed over such a row, and read on in the same transaction. Chromium aborts that, even if the error is handled.

**Fix.** The rows around it are each read in a transaction of their own. The lost one is repaired as any damaged row is.

**Test.** "a row whose file the browser has lost takes no other with it" in `js/client/test/engines/engines.test.ts`.

**Cost.** None.

**Review.** We deleted such a file in Firefox, and [every launch failed there too](lost-file-stops-firefox.md). Large rows that another tab kept replacing during a read were never taken for lost, in any of the three browsers. No file was deleted in WebKit.
