# In a rolling upgrade, a node of release 0.4 accepted an unsafe recovery and served former scopes

**Who found it.** An independent test of the operator's tools, by a model, minutes after the gate had been added.

**How it showed.** Two of three nodes run 0.5, and the scopes are narrowed. Every disk is put back. `cluster abandon` is given the old node's URL first, and is accepted. That node then serves a technician every job and price.

**The cause.** Only the node that takes the request looks at the gate, and for release 0.4 that is open. The command's own check knew only release 0.3, by a route that it lacks. The author of the gate had seen this, and wrongly took it for a bug of 0.4 alone.

**The fix.** The command's request has a member that earlier releases refuse, as they do any that they do not know. That replaces the separate look for a route, which could also be answered by another node than the request. The command of 0.4 at a node of 0.4 is as it was.

**The tests** are in [`previous_test.go`](../../lab/compat/previous_test.go), against releases 0.4 and 0.3 themselves. A cluster that still runs 0.4 throughout must be upgraded first, or be recovered with its own command.
