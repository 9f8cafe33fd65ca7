# The file of an entry that expired under release 0.2 outlives its erasure

**Who found it.** It is R54 of [the known bugs of earlier releases](../known-bugs/earlier-releases.md#what-is-gone).

**How it shows.** Under 0.2, a photo is removed from a job's list and expires, and the log is trimmed. After the upgrade the job is erased, and the photo's file is still served. If today's release ran throughout, it is gone. See [the script](../../lab/open/oldest/file-of-an-entry-that-expired-under-02-outlives-its-erasure.mjs).

**The cause.** That release noted the file under the entry's address, and only the log tied that to the job.

**Why it is open.** The file cannot be told from any other that nothing names. It goes once it is collected as unused. [A bucket that was left under 0.2 or 0.3](../known-bugs/server.md) has no trace either, and no script plays that.
