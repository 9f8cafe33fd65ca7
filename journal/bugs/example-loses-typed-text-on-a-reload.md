# The example app lost typed text on a reload, and its upgrade with its tab

**Found by** an independent test of the screens, in a browser.

**How it showed.** A field that still had the focus was never saved. A tablet that had left a retired version was back on it in a new tab.

**Cause.** The app saved on blur alone, and kept its version in `sessionStorage`.

**Fix.** It saves when the page is about to go, and has the browser ask first, because the write is asynchronous. A user who leaves all the same may be quicker than that write. The version is in `localStorage`.

**Test.** The last test of `examples/test/app.test.ts`, which failed without the fix. It sends the event itself.

**Cost.** None.
