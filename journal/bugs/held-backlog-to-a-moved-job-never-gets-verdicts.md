# A long backlog of late edits never gets its verdicts if a rule holds them

**Found by** reading the code, after backlogs to moved records had drained slowly in `fleet faults --moves`. An independent test of the core found it too: a tablet with 1,000 such edits had no verdict after 141 s. With the fix it synced in 31 s.

**How it showed.** In a test, a device sent 40 edits to a record that had moved to a slow space, and a rule held each. After 10 s it was told to wait, with no verdict. By reading, every further push would have ended in the same way. In a second test the link dropped while three such edits were carried, and the next connection had them carried again, so a device on brief connections would never have heard (P13).

**Cause.** Late edits are carried one after another, and the whole push had the 10 s that are meant for one answer of a shard. The next push usually got further, since the old space notes the verdicts that come back. But it notes none that a rule holds, because that will change. For the same reason the node kept no such outcome for a device whose link had dropped.

**Fix.** A push keeps its place among its edits, and goes on in turns, each with a deadline of its own. After 10 s the node answers for the runs that are whole. It cannot answer for part of a run, since no released client would understand that. Unheard outcomes are kept whatever their verdicts, and only for the catalog under which they were decided, which removes the exception for held ones.

**Test.** `TestHeldLateEditsGetVerdictsHoweverLongTheyTakeTogether`, `TestVerdictsOnLateEditsWaitForADeviceWhoseLinkHasDropped` and `TestAnUnheardHoldIsNotToldOnceTheRulesHaveChanged` in `internal/edge/gateway`. The first two fail without the fix.

**Cost.** For up to a minute after its link has dropped, a device may be told that an edit is held which has just been released. Late edits are no faster: 300 took 5 s on a busy machine, both before and after.
