# After one process repaired a SQLite file, another saved its edits to the old one

**Found by** an independent test of what the SDK assumes about SQLite.

**How it showed.** A background task repaired a bad page. The app then saved three edits, and the next launch had none of them.

**Cause.** A repair renames a new file over the old one, and no other connection noticed. By the code, the new file also began at the repairer's own last revision, so a repairer that was behind could write over another's edit.

**Fix.** With `sqlite()`, each call holds a shared lock on `FILE-repair-lock`, and checks that its file is still the one at the path. A repair holds that lock alone. Other drivers cannot reach the file, so all of the process's connections close during a repair. The new file's revision leaps ahead of any count. Each database then loads it, puts back the work that it has in memory, and reports the damage. With those drivers, a second process is still not protected.

**Test.** [damage.test.ts](../../js/client/test/storage/damage.test.ts), "that one connection repairs…", on three storages.

**Cost.** A lock and a `stat` for each call to the storage.
