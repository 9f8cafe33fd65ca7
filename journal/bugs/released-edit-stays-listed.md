# After a restore, a Go device lists an edit as held although it has been applied

**Found by** `make promises-restores-5`, in about one run of four.

**How it showed.** An edit returned before a colleague's create, and was held. The server applied it seconds later. Half a minute after that, and after `Sync`, the device still listed it as `record_missing`.

**Cause.** A device knows a release from its own edit in the log, but the pages of a download do not say which edits they hold. The SDK asks about its held edits after each download, and the Go client did not. Its timer also stopped for good if no edit was held one second after the catalog had come, as happens behind a long backlog.

**Fix.** The Go client asks after each download [that has one of the edit's records](go-download-stalls-healthy-edits-behind-a-held-one.md), `Sync` waits for the answers, and the timer runs while edits are queued. By reasoning, a verdict can also be overtaken by a download, or come from the gateway's memory of unheard verdicts. So both clients now take a hold for applied if a copy already lists all of its ops. We first guessed, wrongly, that the checker read too early or dropped `reapplied`.

**Test.** `client/held_test.go`, and "a hold is not listed if a download that has the edit has overtaken it" in `js/client/test/restores.test.ts`.

**Cost.** A Go device sends a held edit once more for each such download.
