# After a second restore, the SDK lists one edit several times

**Found by** `make promises-restores-5`.

**How it showed.** An app retried a held edit four times. After the next restore, `db.pending` had that edit five times, until the download came. The server counted it once.

**Cause.** The device sends the first edit and each retry again, and shows only the last. But an applied verdict put any hidden edit back on show, which is right only for one that is still listed as rejected.

**Fix.** An edit that has been retried or dismissed stays hidden.

The same run showed a mistake of the checker. A device heard the lost cluster's last answer just after that cluster had been emptied, and the checker took this for a sync with the restored one. It now counts only syncs that end after the new cluster has been founded.

**Test.** "a held edit and its retry are listed as one, once both are applied" in `js/client/test/restores.test.ts`.

**Cost.** None.
