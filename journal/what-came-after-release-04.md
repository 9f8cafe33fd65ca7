# What had changed under the numbers of release 0.4

Commit `9d77cfcd` became release 0.4 after more work had been done on top of it, by authors who took its formats to be open still. So a model read every later change to what is stored or sent.

| Change | What release 0.4 makes of it | What was done |
|---|---|---|
| A push may end with a weave | It is behind capability bit 2, which that release never grants | Nothing |
| A request to a leader has the weave's whole runs, under tag 9 | It skips the tag, and packs the runs itself | Nothing |
| The end of a queued move has the edit's digest | It misreads the field | [The digest comes last](bugs/end-of-a-move-is-misread-beside-release-04.md) |
| A restore or a recovery may revoke the scopes | It keeps the cutoff, and serves the scopes all the same | Both wait for node protocol 22. A restore that revokes no scope does not |
| A heartbeat has the node's usage | It ignores the member, and gives none | Nothing |
| The SDK's launch and chunks, and the Go client's map of its file | No stored byte differs | Nothing |
| The PostgreSQL source plans ahead | Its tables are the same | Nothing |

The fixture of 0.4 is the one at that commit. A backup that has the cutoff of scopes keeps its format: release 0.4 carries the cutoff along, and is no worse for it than for a backup of its own.

Nodes of 0.5 speak protocols 21 and 22, so they no longer run beside 0.3. The gates of protocol 21 are still in the code. A cluster that skips a release is stopped first, and they are then shut until every node has been seen.
