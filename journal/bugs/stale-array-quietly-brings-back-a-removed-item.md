# A stale save over HTTP brought back an item that a colleague had removed

**Found by** an independent test of the HTTP API.

**How it showed.** The office read a job, and a technician removed a permit from its array. The office saved the job with a new title and the right `seen`. The permit was back, and nobody was told.

**Cause.** The leader acts as a program's device, but had only the present records. It took the present array as the base, so the stale item looked like a new one. Lists guessed at the past in other ways, each of them wrong in some case.

**Fix.** The leader replays a record's history up to the program's cursor, and lays the writer's own earlier edits on that, as a device does with its pending ones (`Resolver.Known`). Arrays of objects and lists are compared with the result.
If there is no cursor, or the history cannot tell, the op is a whole copy, so to undo a colleague's work is a conflict.

Two other designs were considered, and not built. To treat every plain field as sent back if it equals its value at the cursor would silently drop a write that release 0.2 makes with a conflict. To make up a full base from the past would turn a figure for a sum into an increment.

**Test.** [`TestASaveIsComparedWithWhatItsCursorHadRead`](../../internal/edge/api/stale_saves_test.go).

**Cost.** A save of a list or an array reads the histories of those of its records that have changed since its cursor. That was not measured. At most 128 of the writer's own edits are laid on a record, after which the save counts as a whole copy. A program that gives an older cursor than that of its read now has the items added in between taken for new ones, in arrays as in lists.
