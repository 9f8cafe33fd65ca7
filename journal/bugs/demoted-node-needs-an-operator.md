# Two nodes of three wait for an operator, if one of them had lost its vote

**Now stated as a limit.** See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** C was away for four seconds, A died, and C returned. The shard took no edit until A was back, or an operator ran `cluster destroyed`.

**Cause.** Only both voters can promote C, and A may only be cut off.

**Fix.** None yet. [No fix can keep P1 and the rest of P14](../two-of-three.md). We let B and C go on without A in the simulator, and one old disk then lost acknowledged writes.

**Test.** `TestTwoNodesOfThreeServeAlthoughOneHadLostItsVote` in `lab/sim/known_test.go` is expected to fail. `TestTakingASilentVoterForDestroyedWouldLoseWrites` in `lab/sim/story_test.go` is the attempt.

**Cost.** None.

**Review.** The proof was only read. It restarted B in the takeover, which the case does not, so it left room for a protocol that goes on only while B keeps running. It now plays the case itself, and lists that protocol with its price. No sound fix was found.
