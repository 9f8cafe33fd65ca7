# The Go client kept a space that it was denied, and showed it to every user

**Found by** an independent test of devices.

**How it showed.** Ana lost the right to read a space, and a job there was erased. After `Sync` her device still showed the job and had it in its file. Bo, who had never had that space, saw it too.

**Cause.** A denial was only noted in memory, and the client did not record to whom the server had sent a space.

**Fix.** Each space is stored with its readers, as in the TypeScript SDK. It is hidden from anybody else, and its copy is dropped when the last reader is denied. A copy from an earlier release belongs to all who had connected by then. The user's own edits stay, and `Sync` asks about their erasure.

**Test.** `TestASpaceShowsOnlyToItsReadersAndGoesWithTheLast` in [readers_test.go](../../client/readers_test.go).

**Cost.** A user's first launch on a shared device needs a connection to show anything. A space is downloaded again when access returns. The store's format is the same, with two more members that release 0.2 ignores.
