# A very small cluster dips below half of its capacity in a sudden overload

**Who found it.** [The sweep of overload](../handovers-among-full-nodes.md#the-sweep), run by a model.

**How it shows.** With three nodes on one core and three sweeps side by side, the worst 10 s had 1,500 to 4,500 verdicts a second, against a floor of 6,333. Alone on a quiet machine, the two loads that were played passed. [The script](../../lab/open/limits/small-cluster-dips-in-a-sudden-overload.mjs) runs that sweep, and has not itself been played.

**The cause.** Each device sends four pushes of one edit before it has any verdict, and those cost far more for each edit than the later, larger ones.

**Why it is open.** The next thing to try is for a client to hold its second push until the first is answered. That would cost a round trip on slow links, and was not built.
