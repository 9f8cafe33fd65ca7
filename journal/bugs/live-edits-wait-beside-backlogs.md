# Live edits wait for seconds beside backlogs on a full node

**Who found it.** A model, in [the overloaded runs of the whole fleet](../handovers-among-full-nodes.md#live-edits-beside-backlogs).

**How it shows.** The typical live ack took up to 5.6 s there. In [the script](../../lab/open/limits/live-edits-wait-beside-backlogs-on-a-full-node.mjs), three nodes that share a core have an ack p99 of about 500 ms, against a limit of 250.

**The cause.** Hundreds of rounds wait in line at the leader's turnstile, while backlogs go on taking their share. At the script's size the worst acks come when the deferred folds begin, which is not traced.

**What was tried.** To hold backlogs back while that line is long gained too little to tell, and was removed.

**Why it is open.** No design has shown a gain. The folds are where we would look next.
