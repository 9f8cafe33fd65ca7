# In WebKit, a page that stops while it stores a file holds up the others

**How it showed.** With two real tabs in WebKitGTK, one was stuck for 12 s while it stored a file. The other's write waited until that was over. Nothing is lost.

**Cause.** A transaction there does not end while its page stands still, even if a worker has made it. We infer that WebKit passes a worker's requests through the page's main thread, so commits are probably affected too.
[The earlier tests](stopped-tab-blocks-reads-and-files.md) let a worker stand for the tab, whose page kept running.

**Fix.** None yet. To make the request on the page and call `commit()` at once, as in Chromium, held up the other tab just the same. A shared worker has not been tried.

**Test.** "in WebKit, a page that stops holds up no other" in `js/client/test/engines/engines.test.ts`, which `make test-browsers` runs, and which is expected to fail. The same test passes in Firefox.

**Cost.** None.
