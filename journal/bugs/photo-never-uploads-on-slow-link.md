# A photo never went over a link with a long round trip

**How it showed.** With a round trip of 1.7 s, or a token function that took 3.5 s, edits synced and a small photo did not.

**Cause.** The socket for files was given 3 s to open, and its silence never raised that. The socket for edits had the same fault
at 10.5 s.

**Fix.** Both wait twice as long after an attempt that timed out.

**Test.** "a socket for files is given longer each time that it does not open" in `js/client/test/files.test.ts`.

**Cost.** After a time in which no node answered, a device is slower to give up on a silent connection, until it has measured the
link again.

**Review.** Without the doubling for the socket of files, the test counts 17 attempts where it allows 5.
