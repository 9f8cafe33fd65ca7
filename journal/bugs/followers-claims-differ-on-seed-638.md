# A follower and its leader disagree on who has written a record

**Found by** a longer run of random histories.

**How it showed.** Seed 638, which edits arrays, breaks the law that a follower has the leader's claims. By reasoning, a later conflict could then depend on which node leads.

**Cause.** It has not been traced.

**Fix.** There is none yet.

**Test.** It is in [known_test.go](../../model/resolve/known_test.go), and is expected to fail.

**Cost.** None so far.
