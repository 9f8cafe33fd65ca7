# After a restore, a child of a job whose move has yet to return is rejected

**Who found it.** A model's random day of a utility's work, in seed 6010. Another model traced it.

**How it showed.** The office moved a job to a crew, and a technician there added a part. A restore lost both, and she returned first. Her part was rejected as `forbidden` for good, although the move came back a moment later.

**The cause.** Her edit named a job that was in a space closed to her. Such an edit is held, but only if that space had turned it away. An edit goes to the space of its first record, and a new child's is her own, so it never went there.

**The fix.** `awaitsUndoneMove` holds any such edit that its own space refuses, whichever way it has come.

**The test** is `TestAChildOfAJobThatHasYetToReachItsSpaceIsHeld`.

**The cost.** If the move never returns, the edit stays held, as an update does.
