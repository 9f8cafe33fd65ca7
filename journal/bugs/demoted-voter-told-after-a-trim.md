# A demoted voter could be told of commits that the others took it never to have heard of

**How it showed.** By reading, and then in a test. A voter holds entries whose acknowledgement has been lost, and is demoted. The leader then trims its log past that demotion. The member could be told that those entries were committed, and could apply a command that the others [had refused without it](refusal-waits-for-a-voter-that-knows-nothing.md).

**Cause.** The limit on what a member may be told was looked up among the changes of members in the log, and the trimmed one was no longer there.

**Fix.** A member that has acknowledged less than where the leader's log begins is told of no commit.

**Test.** `TestAMemberIsToldOfNoCommitFromBeforeItsLeadersLogBegins` in `internal/replication/replica/refusal_test.go`.

**Cost.** None. Such a member must acknowledge the beginning of that log, or take a copy, before it can be sent anything.

**Review.** Its test fails without the fix. A second reader ran 200 new seeds of the simulator from 4,830,000 on, with refusals, bad disks and 12,309 changes of members. None failed or stalled.
