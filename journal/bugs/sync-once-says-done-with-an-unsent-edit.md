# `syncOnce` said done while another process's edit was unsent

**Found by** an independent test of users and tokens.

**How it showed.** A screen saved an edit offline. A background task that was already open on the same file said `done`, and the server lacked the edit. The task also kept its user after the screen had signed her out.

**Cause.** A database found another's commits only when it next wrote.

**Fix.** `synced`, `syncOnce` and `move` first read the storage's revision, and catch up. Where no messages pass between databases, each also reads it every two seconds. A Go client's file is locked, so it has no second writer.

**Test.** [processes.test.ts](../../js/client/test/processes.test.ts).

**Cost.** One small read for each sync, and on SQLite one every two seconds. A storage of an app's own that lacks the new `revision` is loaded whole at each sync.
