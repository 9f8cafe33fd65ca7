# A paste wiped work that had reached an entry while it was cut

**Who found it.** An independent test of the clients and connectors, by a model. Release 0.4 has it too, in both clients.

**How it showed.** Ana cut a step. Bo's offline note arrived, out of sight, with a conflict. She pasted the step into another job. Her old values replaced his, and the restore closed that conflict.

**Cause.** Her values were compared with the removed entry as it now was, and her cursor covered his edit, which she had never been shown.

**Fix.** If work has reached the entry since this device removed it, the paste makes a copy. The original stays removed with its conflict, and whoever keeps that work brings it back. Values that equal the entry's still restore it. So does an SDK form that itself took the entry out, since it knows what it had shown.

**What we tried.** We first marked the colleague's slots as unseen. That misses the entry's own lists, where the paste would delete his new item. We then made a copy for any conflict. But an old app's removal also has one over the values that it cannot see, and a copy lacks those, so 95 minutes became 60 again.

**Test.** `TestAPasteLeavesAloneTheWorkThatItsCutHasHidden` in [put_back_test.go](../../client/put_back_test.go), and [put-back.test.ts](../../js/client/test/put-back.test.ts).

**Cost.** Such a copy lacks what its app cannot see, which stays in the original.

**What is open.** Work that arrived before an offline cut has the same conflict as a value that was merely hidden, so the paste still replaces it: `lab/open/native/paste-wipes-work-that-an-offline-cut-had-not-seen.mjs`. The cursor of the delete, in the device's history, would tell the two apart. Neither client's lowering can reach that yet, and the SDK has no room.

**Review.** An independent test, by a model, had an old app of each client paste into the same job and into another, after a colleague had changed a field, a hidden field or a nested entry, or added one. His work was always kept. It found that [the SDK made a copy needlessly](sdk-paste-leaves-hidden-values-behind.md). In Go, his new nested entry now causes a copy and conflicts, where release 0.4 moved it along.
