# A delete hid records that its device had not been sent, with no conflict

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** A technician deleted a site that showed no jobs. It had one, with the office's work in it, and nobody was told. Either a scope's `until` had taken that job off her tablet, or it had been another crew's, and her token or the rules had come to include it before she synced.

**The cause.** To know what a cursor covers, the leader asked whether her present token and the present rules give the record, whatever the time.

**The fix.** It now also asks about the time of the cursor: the record had not left by `until`, and she had a lease on one of its labels, under the scopes that she had then. The space already keeps those leases, [to know who has held a record](../who-has-held-a-record.md). It asks so of a token for the whole space too, if its subject has ever had a part.

**Options that lost.**
- *The device says which children it had.* That is exact, but changes the protocol and both clients, and helps no app that is already in the field.
- *No cursor covers anything once a part has grown.* A claim that lists today's jobs grows daily, so every offline delete would have had a conflict.

**What it costs.** A lease that began exactly at her cursor may have come just before her delete or just after, and counts as after unless it was her first. So a delete soon after a change of crew, in a space where nobody has written since, can have a needless conflict.

**What was left.** A lease kept only its first start, which [has since been mended](delete-hides-the-jobs-of-a-crew-that-she-has-rejoined.md).

**The tests** are `TestADeleteHasSeenOnlyWhatItsDeviceHadBeenSent` and `TestADeleteHasNotSeenARecordThatHadLeftDevicesByItsTime`.

**Review.** A second model read the change, above all for needless conflicts, and played stories of changing tokens against a shard. It found four faults, which are mended.
- The children that come with a record were judged by the leases too. So the delete of her own job had a conflict if she had just joined its crew, or had left it since. A device that had the record had those, whatever the leases say: see `TestADeleteHasSeenTheChildrenThatCameWithItsRecord`.
- Her first lease did not count at its own position once she had gained another, which gave a needless conflict.
- A second label that began at the same position as her first passed for that one, which hid work untold. Each lease now says itself whether she had read as far without it.
- The delete of a token for the whole space searched the log twice for each record below it, although its subject had never had a part.

One needless conflict stays, by reading. If her present token no longer gives a record with a scope of its own, it counts as unseen.
