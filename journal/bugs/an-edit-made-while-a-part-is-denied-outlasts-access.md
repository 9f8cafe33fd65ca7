# An edit that was made while a restore denied a part outlasted its user's access

**Found by** an independent test of the fix to [the edits of a denied part](second-restore-loses-the-edits-of-a-denied-part.md), by a model. No release has it.

**How it showed.** A restored cluster denied Ana her part until the rules were published, and she made a job meanwhile. Her tablet had no earlier edit to that space. When she changed crew, the job stayed on show. When she signed out with `remove`, its values stayed in the store.

**Cause.** The SDK goes on keeping such a space, so the applied edit waited in the queue for a copy. With no copy, `removeReader` went on only if the space had a history.

**Fix.** It always goes on if there is no copy, which removes that rule.

**Tests.** "so do those made meanwhile" in `js/client/test/dropped-history.test.ts`.

**Cost.** The denial of a space that was never downloaded now reads the queue once.

**Review.** Another model had a user be denied, sign out, or both, on a tablet with no copy of the space. A colleague's pending and applied edits survived, and the space came down once access did, as with release 0.4. It played no restore.
