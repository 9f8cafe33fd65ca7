# One failed fetch of a chunk of code stopped a browser from syncing

**Found by** an independent test of the known issues, by a model.

**How it showed.** After a restore, one 503 for a chunk of the SDK left Chromium 147 `offline` until its page was loaded again.

**Cause.** The code for restores, moves and regained access was imported on demand, and a browser may never repeat an import that has failed.

**Fix.** It is imported statically, as the code for files is. Only the converter for release 0.1 is still fetched, and `open` fails openly without it.

**Test.** "a browser needs to fetch no more code" in `js/client/test/package.test.ts`.

**Cost.** The core is about 2.5 KB larger, gzipped, and its size guard has risen to 133,300 bytes.
