# A moved child is hidden by an unrelated record of the new space

**How it showed.** A reading belonged to a job and to the meter `m1`, by two references that cascade. The job moved to a space that had once had, and deleted, a meter `m1` of its own. The move succeeded, and the reading showed in neither space. If that meter is live, the reading shows, but an erasure of the meter then destroys it.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/moved-child-meets-deleted-namesake.test.js`, which is expected to fail.

**Cost.** None.
