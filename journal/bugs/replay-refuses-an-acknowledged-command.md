# A command that had been acknowledged was refused when the log was replayed

**How it showed.** By reading, and then in a test. A command is applied and acknowledged, and the nodes lose power before their state is durable. A bug then makes it fail as they replay it, say with empty caches or on a new release. They all agreed to refuse it, so its edits were lost. On a single node, one crash was enough.

**Cause.** A replica that failed on a command was taken never to have applied it, although it could not know what its earlier process had done.

**Fix.** As it passes the fence, a replica learns how much it can have been told was committed. It agrees to refuse nothing up to there, and nothing that it gave to a state which it has since lost. The shard waits for a release that can apply the command, or for `cluster abandon`.

**Test.** `TestACommandThatMayHaveBeenAcknowledgedIsNotRefusedOnReplay` in `internal/shard/space/fault_test.go`, `TestANodeThatFailsOnACommandAsItReplaysItsLogRefusesItOnlyOnAnOperatorsWord` in `internal/node/fault_test.go`, and the simulator's seeds from 4,000,000.

**Cost.** Availability. If a voter restarts between storing such a command and refusing it, the shard [waits](refusal-waits-for-a-voter.md), although the command may never have been applied.

**Review.** The unit test fails if a replica never takes itself to have applied a command. Two ways round the rule were found: [a copy that is older than the state](older-copy-hides-what-was-applied.md), and [a bar from before the command was applied](refusal-on-an-old-word.md).
