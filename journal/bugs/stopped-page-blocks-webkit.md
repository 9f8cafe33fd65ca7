# In WebKit, a page that stops while it stores a file holds up the others

**How it showed.** With two real tabs in WebKitGTK, one was stuck for 12 s while it stored a file. The other's write waited until that was over. Nothing is lost.

**Cause.** A transaction there does not end while its page stands still, even if a worker has made it. We infer that WebKit passes a worker's requests through the page's main thread, so commits are probably affected too.
[The earlier tests](stopped-tab-blocks-reads-and-files.md) let a worker stand for the tab, whose page kept running.

**Fix.** None yet. We expected to show that WebKit leaves no way, and [an experiment without the SDK](../../js/client/test/engines/webkit.test.ts) on WebKitGTK 2.50.6 found one. Each write calls `commit()` at once, and none holds up the other tab if its page keeps running.

| Who writes for the page that stops | The other tab's write |
|---|---|
| The page, a worker, or a shared worker that the page started | Still waits after 10 s |
| A service worker | Goes through |

The SDK starts its worker from a blob, but a service worker needs a script that the app's own site serves. So a fix would add a file to every app's deployment, and would have to cope with a worker that the browser ends at any time. That is not built.

**Test.** "in WebKit, a page that stops holds up no other" in `js/client/test/engines/engines.test.ts`, which `make test-browsers` runs, and which is expected to fail. The same test passes in Firefox.

**Cost.** None.
