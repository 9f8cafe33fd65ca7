# Two devices of one subject held up each other's pushes across shards

**How it showed.** Tablets that share a sign-in pushed 16 kB or more to each of two shards that one node leads. Each push waited out the other's stage, for a second, and so did the readers of that space.
The stage was then ruled out. Nothing was lost.

**Cause.** A node computes a subject's large requests one at a time. One push held that turn while it waited for a staged space, and the share that would have freed the space waited for the turn.

**Fix.** A request that waits for a staged space gives up its turn, if a share of its subject is waiting whose sender may have staged something. It takes another turn before it computes, so the subject still has one heavy job at a time (P17).

**Test.** `TestLargeRivalSpansOfOneSubjectAllTakeEffect`, on two, three and four shards. Its stages never time out, so it hangs without the fix.

**Cost.** A goroutine for each large request, and an empty commit for each turn that is given up. A request that is only queued behind another's wait keeps its turn, and that still ends after a second.
