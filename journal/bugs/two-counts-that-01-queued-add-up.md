# Two counts that release 0.1 queued add up with no conflict

**Who found it.** The model that made [racing typed figures a conflict](../typed-figures.md), by reasoning.

**How it shows.** The stock is 500, and two people each count 300 offline, with the SDK of 0.1. After the upgrade it is 100, with no conflict. Today's SDK ends with the same figure, and a conflict. See [the script](../../lab/open/oldest/two-counts-that-01-queued-add-up.mjs), which runs that release.

**The cause.** An edit of 0.1 does not say whether its figure was typed or added, so each is taken for an increment.

**Why it is open.** The edit lacks what is needed. To take them all for typed figures would put a conflict on every pair of racing withdrawals, which [was once tried](racing-withdrawals-are-a-conflict.md).
