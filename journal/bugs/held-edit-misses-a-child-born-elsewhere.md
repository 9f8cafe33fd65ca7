# After a restore, an edit stayed held although its record had returned

**How it showed.** In the random histories of the PostgreSQL source, 3 of the first 13 left a tablet's edit held for good. Its user was told, and the edit was kept.

**The cause.** A restore lost a part, a colleague's edit to it, and a later move of its job. The source repeated the move. The colleague's edit then returned first, and was held in the old space. The part's create followed the job to the new space, which woke only the edits that it held itself.

| Option | |
|---|---|
| Wake the edit when the part's seat leaves | The seat leaves before the create is decided, so one try can come too soon |
| Keep it due for as long as the seat is elsewhere | A record that never returns would cost a commit each second, for ever |
| Have the create's carrier tell the old space afterwards | It needs a new call between nodes, and is lost if that node dies |
| **Wake it then, for 60 tries** | It needs no new message. If the create takes over a minute, the edit stays held until its user retries it, or the catalog changes |

**The test** is the last story of [`held-after-a-restore.test.js`](../../lab/bugs/held-after-a-restore.test.js). It did not finish without the fix.
