# A delete hid records that its device had not been sent, with no conflict

**Who found it.** An independent test of the core and its promises, by a model. Release 0.4 has it too.

**How it showed.** A technician deleted a site that showed no jobs. It had one, with the office's work in it, and nobody was told. Either a scope's `until` had taken that job off her tablet, or it had been another crew's, and her token or the rules had come to include it before she synced.

**The cause.** To know what a cursor covers, the leader asked whether her present token and the present rules give the record, whatever the time.

**The fix.** It now also asks about the time of the cursor: the record had not left by `until`, and she had a lease on one of its labels, under the scopes that she had then. The space already keeps those leases, [to know who has held a record](../who-has-held-a-record.md). It asks so of a token for the whole space too, if its subject has ever had a part.

**Options that lost.**
- *The device says which children it had.* That is exact, but changes the protocol and both clients, and helps no app that is already in the field.
- *No cursor covers anything once a part has grown.* A claim that lists today's jobs grows daily, so every offline delete would have had a conflict.

**What it costs.** A lease that began exactly at her cursor may have come just before her delete or just after, and counts as after unless it was her first. So a delete soon after a change of crew, in a space where nobody has written since, can have a needless conflict.

**What is left.** A lease keeps only its first start. If she had a label, lost it, and has it again by the time that she syncs, the gap is not seen. [A script](../../lab/open/scopes/delete-hides-unseen-jobs-of-a-crew-that-she-has-rejoined.mjs) shows that.

**The tests** are `TestADeleteHasSeenOnlyWhatItsDeviceHadBeenSent` and `TestADeleteHasNotSeenARecordThatHadLeftDevicesByItsTime`.
