# A delete hid the jobs of a crew that its author had left and rejoined, with no conflict

**Who found it.** The model that wrote [the fix before this one](delete-hides-records-that-its-device-was-never-sent.md). Release 0.4 has it too.

**How it showed.** Ana went from the blue crew to the red, deleted a site that showed no jobs, and was of the blue crew again when she synced. The delete hid a blue job, and nobody was told.

**The cause.** A lease had only its first start, and an end a day ahead.

**The fix.** It also has its last gap, from her first download without the label to her next with it. A cursor in the gap covers nothing of that label. The guards do not look at gaps, so no work is refused for one.

**Options that lost.** To compare the ends of her leases needs nothing new, but the renewal at her return wipes that evidence. To restart the lease at each return would give needless conflicts to all the queued work of a second device.

**What it costs.** A write when a token loses a label or regains one, and a few bytes for each lease. Two devices of one user with different tokens would write at every change, so a label that has come back is not dropped again within ten minutes of a renewal. Such a pair can have a needless conflict.

**What is left.** A gap is missed if she leaves a crew, and returns to it, twice before one edit arrives, or for the second time within those ten minutes.

**The tests** are `TestADeleteHasSeenTheRecordsOfTheCrewsThatSheThenHad` and `TestTwoDevicesWithDifferentTokensDoNotRenewAtEveryChange`.
