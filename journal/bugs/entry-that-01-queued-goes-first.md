# An entry that release 0.1 queued goes first, if 0.2 did the upgrade

**Who found it.** It is R52 of [the known bugs of earlier releases](../known-bugs/earlier-releases.md#what-is-gone).

**How it shows.** Offline, with the SDK of 0.1, Ana adds a visit to the end of a job's list, and the job then moves. The node goes to 0.2, and later to today's release. Her visit arrives, but is first. It is last if the node goes straight to today's release. See [the script](../../lab/open/oldest/entry-that-01-queued-goes-first-if-02-did-the-upgrade.mjs), which runs all three.

**The cause.** Release 0.1 renumbered a list's positions at each move, and the upgrade of 0.2 deleted its tables of that.

**Why it is open.** The position cannot be translated without them, and nothing marks such a record.
