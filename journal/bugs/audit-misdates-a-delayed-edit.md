# The second audit took a delayed edit for one that was out of order

**How it showed.** `node lab/audit/second/main.js --seed 10901 --nodes 5 --steer --sink --erase`, at `4ff934d9`, reported P5 and P2 broken on one ticket. A device's edit 607 was logged after its edit 638.

**Cause.** The mistake was the checker's. The device had been put back to a copy from before edit 607, so the copy that made 638 knew nothing of it. Edit 607 had reached a node 1 s before that, and the node was then cut off.
The audit lets such an edit land late, and demands a conflict for it. But it judged "late" by the entry's `time`, which is when the node received it, and which the API says is for people only.

**Fix.** The checker takes an entry to have landed no sooner than any before it in the same log, and orders two entries of one log by their positions. The same recording then passes, and has the conflict that is demanded. The product did not change.

**Test.** "an edit that a node has held up landed no sooner than those before it in its log" in `lab/audit/second/probes/checker.test.js`.

**Cost.** None.
