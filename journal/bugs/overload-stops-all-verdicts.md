# Heavy overload stops all verdicts, with no fault

**Found by** an independent test of heavy load.

**How it showed.** 12,000 devices offered 8,000 edits a second to three nodes that shared one core. After the first 20 s there were almost no verdicts. Leaders kept changing, and nodes kept sending their devices away.

**Cause.** It is the loop by which [one killed node stopped a cluster](one-killed-node-stops-the-cluster.md), begun by live pushes, which no admission bounded.

**Fix.** The same. In four runs the load then got 1,907, 2,356, 817 and 409 verdicts a second, as the machine's other work grew. The last had one spell of 5 s with none.

**Test.** Those of that bug.

**Cost.** The same.
