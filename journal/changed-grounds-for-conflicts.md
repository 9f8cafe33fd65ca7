# Changed grounds for conflicts

The judge of ordinary use called two kinds of rightful conflict needless. Its limit, its workload and its rules about losses are as they were.

| Old | New | Why |
|---|---|---|
| The dispatcher could never lose to a delete | She can if she changed that job's permit after the sync that the deleter had last seen | A permit is work, but the history left it out. The conflict is still needless if the deleter had seen the permit, or if that was another job's. |
| A conflict that appeared under another job needed a recent ground of its own | If it has the same field, people and times as an earlier one, its ground may be as old as that one's | An item takes its open conflicts along. This takes 9 of 136 from the histories of seeds 41001 to 41020. |

Both have tests in [judge.test.ts](../lab/checks/ordinary/judge.test.ts).
