# A second save from one record doubled or dropped what the first had added

**Found by** an independent test of the fixes, and traced with random saves by one user.

**How it showed.** A form added A, and then saved B in its place from the same `shown`. The list had both, and nobody was told. A save that only took back one of two additions did nothing, and so did one that added an item again after a retry had removed it. In Go, a nested field was not taken back, and a repeated item was doubled.

**Cause.** The SDK paired the new items of two saves in order, and so took B for A although it had added both. It forgot the first save after one that only repeated it. It listed what was taken back only beside an edit. The Go client compared only whole top-level fields.

**Fix.** The SDK looks at what the second save has really left. What differs from the form is listed as rejected, as [before](second-save-takes-nothing-back-untold.md), or the call fails if it has written nothing. The Go client compares at every depth, and refuses such a save.

One case stays open. A relaunch forgets the earlier saves, so a form that is restored with its first `shown`, against the guide, counts as a second form. It adds its items with no id again, and takes nothing back. No fix was tried, since the calls are those of two forms. A save also does not take back a plain value that a retry has put back in a list.

**Test.** [forms-that-save-again.test.js](../../lab/bugs/forms-that-save-again.test.js) and [resaves_test.go](../../client/resaves_test.go) fail without the fix. The first has a test of the relaunch that is expected to fail.

**Cost.** Two forms on one object that each add an item get a needless rejected edit. Go refuses some saves that it used to accept. An app that passes its saved values pays nothing.
