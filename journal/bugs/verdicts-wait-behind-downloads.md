# A push with many rejections got no verdict while downloads filled the links between nodes

**How it showed.** On three nodes whose links carried 2 MB a second, 4,608 devices downloaded half a megabyte each through one node. That node was then sent 900 edits for each of 16 shards, all to records that did not exist.
The six shards that it led answered within 0.4 s. The other ten gave no verdict in the 60 s that were left of the run, although every node was up. That broke P14.

**Cause.** [An earlier fix](entries-wait-behind-downloads.md) let Raft's entries pass downloads, by making all answers of over 32 KiB wait in one line. The result of a proposal is that large if it has several hundred rejections.
So it waited behind every page, its caller gave up, and the next try began at the back. [Pages may wait for as long as the line moves](downloads-collapse-on-a-busy-link.md), so the line can be far longer than any other call's patience.
The same line held any large catalog, record on its way to another space, or map of the cluster.

**Fix.** Each method has its own line, with its own limit on bytes, and the lines take turns. Pages have a method of their own, and another for when they go through a third node.
In the same run, all 16 shards then answered within 1.6 s, and as many downloads finished.

**Test.** `TestALargeAnswerWaitsForOneAnswerOfAnotherMethod` in `internal/replication/peer/peer_test.go`, and `TestDownloadsDoNotUseTheMethodOfOtherQueries` in `internal/replication/cluster/stalls_test.go`. The run above takes 80 s, and is not kept.

**Cost.** The protocol between nodes is now 17. A large entry may wait for one large answer of each method, and not for one in all. The answers that wait for a link may take 256 MiB for each method, where they could take that much in all.

**Review.** The first test fails if all answers share a line. In 600 random sequences of answers of three methods, failures, ordered messages, cancellations and writes, none was lost or changed, and each flow and each line kept its order.
Each method with a line always had exactly one answer in the queue, so none can starve, and no count of bytes drifted. We did not repeat the run on a narrow link.
The first answer of each method counts towards the limit of all other messages. Two answers of the largest size that the protocol allows, 128 MiB, made the link refuse a post, which one line could not. We know of no method that answers with so much.
By reading, pages of HTTP reads and exports still share a line with catalogs and other queries, on a node that has no current replica of the shard.
