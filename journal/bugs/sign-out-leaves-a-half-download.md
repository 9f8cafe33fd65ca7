# A sign-out left a half-downloaded space in the tablet's file

**Found by** an independent test of earlier leads, by a model.

**How it showed.** Over 300 hidden prices stayed in clear text after `signOut({ remove: true })`.

**Cause.** She was no reader until her download ended, so it was not discarded. Rows that were discarded were only marked as dropped.

**Fix.** A user who is removed or denied takes any unfinished download with her, and a sweep follows. A sign-out with `remove` always sweeps, since another's download may have replaced hers. The Go client does the same.

**Test.** `js/client/test/turns.test.ts`.

**Cost.** A colleague's unfinished download starts again.
