# Each edit waited a second for a lease that a leader of 0.4 could not give

**Who found it.** An independent test of the fix to [downloads that were never noted](download-on-a-full-disk-is-never-noted.md), by a model. Release 0.4 does not have it.

**How it showed.** A cluster with scopes had one of its three nodes upgraded. An app with a whole space used that node, and each of its saves took 1,010 to 1,050 ms while a node of 0.4 led its shard. With a leader of 0.5 they took about 50 ms, on the same busy machine.

**The cause.** A follower of 0.5 serves a whole space's download, and asks the leader to note a lease. A leader of 0.4 answers an unknown call as if it were busy, so the call was repeated for a minute. The node then owed that note, and waited a second for it before each of the subject's edits.

**The fix.** Until every node is upgraded, nothing waits for a lease, and a try lasts a second. The node still owes the note, and a leader of 0.5 still stores it at once. To send none until then was the other design, but a user whose token changed during the upgrade would have had her work refused.

**The test** is `TestNoEditWaitsForALeaseThatItsLeaderMayBeTooOldToGive`.

**What it costs.** During an upgrade, a download may end a moment before its lease is stored, and a node pays about one owed lease a second to each shard unless its subject returns.

**Review.** Another model had users download during rolling upgrades of three real nodes, and return with narrower tokens. Work on a whole copy was applied if they returned at once, or a while after the leader had changed. But [it can be refused just after that change](work-outruns-an-owed-lease-in-a-rolling-upgrade.md). Work on a part was refused in some spaces, which fits the guide's warning about a last sync under 0.4.
