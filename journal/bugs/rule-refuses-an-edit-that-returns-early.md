# After a restore, a rule refuses an edit that returns before the one on which it rested

**Found by** reading the fix for [a parent that returns first](acknowledged-change-to-a-parent-is-refused-after-a-restore.md).

**How it showed.** Bo raised a job's limit, and Ana added a visit within the new one. After a restore her edit returned first, and was refused for good.

**Cause.** Rules judge an edit against the records as they are when it arrives.

**Fix.** A returning edit that a rule refuses is held, and is judged again whenever another has returned. If rules have been published since the restore, the refusal is final, since they may be meant to keep that edit out. At first any change of the catalog had it judged again too. In `make ordinary`, that applied an edit long after its user had dismissed it.

**The reverse needs an admin.** If Ana worked on an open job, Bo closed it, and his edit returns first, hers stays held until an admin applies it. To judge her edit as of its turn would mend that, but the turn is only her device's word. A modified client could then edit any job that was closed between the backup and the restore. The server would have to sign every verdict, and devices keep the signatures. That is reasoned, and was not built.

**Test.** `lab/bugs/order-of-return.test.js` and `lab/bugs/rules-that-read-a-parent.test.js`.

**Cost.** Each such edit is decided again, at most about once a second, for as long as others return to its space.
