# Changed grounds for conflicts

The judge of ordinary use called two kinds of rightful conflict needless. Its limit, its workload and its rules about losses are as they were.

| Old | New | Why |
|---|---|---|
| The dispatcher could never lose to a delete | She can if she changed that job's permit after the sync that the deleter had last seen | A permit is work, but the history left it out. The conflict is still needless if the deleter had seen the permit, or if that was another job's. |
| A conflict that appeared under another job needed a recent ground of its own | If it has the same field, people and times as an earlier one, its ground may be as old as that one's | An item takes its open conflicts along. This takes 9 of 136 from the histories of seeds 41001 to 41020. |

Both have tests in [judge.test.ts](../lab/checks/ordinary/judge.test.ts).

## Second reading

A model that did not write the change agrees with both. Each lets more conflicts pass, and neither can excuse a loss. The tests fail if a permit that had been seen counts, if the job must be the same, or if the times need not be.

- The limit of 10 is now easier to meet, so figures from before and after this change cannot be compared.
- The judge allows a conflict over a permit, and does not demand one. As before, it would miss a delete that hid a permit in silence.
- The second rule does not check that an item has moved. A conflict that passes by it still needs a ground, though an older one will do.

The workload has changed since, for another reason: a third of the SDK's devices here, and Ana in the check of lifecycles, now sync without WebSockets. No rule changed with that.
