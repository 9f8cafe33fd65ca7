# In a rolling upgrade, work can outrun the lease that its node owes

**Open.** An independent test of [the fix for edits that waited beside 0.4](edits-wait-for-a-lease-beside-a-leader-of-04.md), by a model, found this. That fix caused it, and release 0.4 does not have it.

**How it shows.** Users download whole spaces through an upgraded node, while a node of 0.4 leads. That leader is stopped, and they return at once with narrower tokens. In five of six runs, 4 to 10 of 48 edits were refused, and their users were told. None was in a run with half a minute's wait, or in four runs of a build that waits for leases.
See `lab/open/scopes/work-is-refused-if-it-outruns-an-owed-lease-in-a-rolling-upgrade.mjs`.

**The cause.** Until every node is upgraded, `deliver` waits for no lease, even if the present leader could give it. So an edit races with its own lease, and the rest of the backlog is paid at one note a second for each shard.

**Why it is open.** It was found in the last minutes of a round. Undoing the fix would cost each such edit a second, for as long as 0.4 leads. A node could instead wait whenever the shard's own leader is upgraded.
