# A job that moved at the moment of an edit was shown in its new space without the edit

**How it showed.** A device edited a job while its departure was being written to the storage. The job then showed in its new space with its old values, until the edit had reached the server. Offline, that invites the user to make it again.

**Cause.** An arrival shows at once if the queue has no edit to it. This edit was on show, and not yet in the queue.

**Fix.** An edit remembers which of its records its space held. If one has gone to another space by the time that the edit is queued, it is withheld there until a barrier, like any arrival that has edits. The Go client saves an edit under its lock, and has no such moment.

**Test.** "a job that moves while an edit to it is being saved is not shown without the edit" in `js/client/test/consistency.test.ts`.

**Cost.** One lookup for each op, on a device with several spaces.

**Review.** The new copy still showed without the edit until that had been saved. The views now hide it meanwhile, and the test watches for it.
