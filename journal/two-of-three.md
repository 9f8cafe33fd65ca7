# Why two nodes of three sometimes wait

**Result.** No system keeps P1 and both sentences of P14. Shapeshift keeps P1 and the second sentence, and [fails the first](bugs/demoted-node-needs-an-operator.md) in one case.

## The case

A shard is on A, B and C. C is away for some seconds, and loses its vote. A then falls silent, and C returns. B and C are up, and B has every edit, yet the shard waits for A or for an operator.

## The proof

It is about any protocol, with or without votes. It assumes only that a node acts on its disk, its flags and the messages that it gets, and that a silent node may be dead or may be cut off. Suppose that a protocol keeps these:

1. While one node is dead or cut off, the other two give verdicts, whatever came before (P14, first sentence).
2. Once one node has been silent for 5 s, a restart of another, even after a crash, pauses the shard only until that one is back (P14, second sentence).
3. An acknowledged edit is never lost, and every later read shows it, while at most one disk is bad (P1 and P2).

Both runs below begin alike. C is cut off for a minute. Call B's disk at that moment, as a crash would leave it, *the copy*. From then on A hears nothing until a time T.

- **The restart.** B crashes, stays down until T, and then starts on its disk. C stays cut off. By 2, A and B answer a read.
- **The takeover.** A is cut off, B goes on running, and C can reach it again. That is the case above. Only A is out, so by 1, B and C acknowledge an edit. Take T to be after that. C is cut off again, and B is stopped and put back to the copy. At T it starts, and can reach A.

A has had the same messages at the same times in both runs. B starts at T on the same disk, and hears only A. So in the takeover they answer the same read, which lacks the edit. Only B's disk was ever bad, so that breaks 3.

At T only C is out, so 1 alone asks for that read too. No system that keeps 3 keeps the first sentence of P14 in every case. It can only choose in which case to wait.

## What that leaves

| Idea | Why not |
|---|---|
| Let B and C go on after a long silence | We ran it: `TestTakingASilentVoterForDestroyedWouldLoseWrites` in `lab/sim/story_test.go` plays the takeover, and loses acknowledged writes. With any timeout, A would have to refuse a restart that took longer, and measure that by a clock |
| Go on if A's machine refuses connections, and have A ask C at its next start | A firewall that rejects packets looks the same while A runs, so safety would rest on the network. It does nothing for a machine that has lost power |
| Let B and C go on, and have A take B back only after an orderly stop, at which B promises not to | That is safe, since the proof needs B to crash. But a crash of B would then stop the shard at any time while C is dead, which is a far longer window |
| Never take a vote away | That gives up 2, for as long as one node is dead. [The first fence](fence.md) did so |
| A fourth party that remembers the takeover | The directory is on the same nodes. The operator is that party: `cluster destroyed` |

The window is short if A fails second, since [a returning replica has its vote in a few round trips](demotion.md#what-it-costs). Five replicas close it for two such failures.
