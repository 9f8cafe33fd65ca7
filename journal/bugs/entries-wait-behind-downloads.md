# Shards gave no verdict while downloads filled the links between nodes

**How it showed.** When 45,000 devices downloaded their spaces at once, [three shards gave no verdict for 116 s](../pressure.md#what-the-runs-showed), with no node down. That broke P14.

**Cause.** Between two nodes, Raft's larger messages waited in one queue behind the pages of all those downloads. This was reasoned at the time, and we have since brought it about.
On three nodes whose links carried 2 MB a second, 4,608 devices downloaded half a megabyte each, through all three. Meanwhile each of 16 shards was sent an edit of 64 KB every 2 s, for 100 s.

| | Verdicts | Each shard's longest wait for one |
|---|---|---|
| With the fix taken out | 15 | 89 to 100 s, which was the rest of the run |
| With it | 649 | 0.8 to 2.2 s |

Each is one run, and about as many downloads finished in both. The first run kept no trace of its queues, so this shows that the cause was enough for such a stall, and not that there was no other.

**Fix.** Large answers join that queue one at a time, and one whose caller has given up is dropped. It was made in `d6596dbc`.

**Test.** `TestAPostWaitsForOneLargeAnswerAndCancelledAnswersAreNotSent` in `internal/replication/peer/peer_test.go`, which fails with the fix taken out. The run above takes 100 s, and is not kept.

**Cost.** None.

**Review.** We looked for what else a verdict needs that could wait behind the pages, and broke the fix: [a large answer to a proposal still did](verdicts-wait-behind-downloads.md), for as long as the downloads lasted.
With that fixed, 3,000 random sequences of posts, answers, cancellations and writes lost no message, kept each flow in order, and never had two answers of one method ahead of an entry.
Streams still share the queue of large entries. By reading, a copy of a shard has at most 4 MiB in it and a backup 2 MiB for each shard, while the feed may have 64 MiB. We did not run those on a narrow link.
