# Photos were not sent while a tab without files held the connection

**How it showed.** Beside a tab that imports `/core`, `uploaded()` never resolved.

**Cause.** Only the tab that held the connection sent files.

**Fix.** That tab says if it has no code for files, and the others then send them.

**Test.** "photos are sent while a tab with no code for files holds the connection" in `js/client/test/files.test.ts`.

**Cost.** Several such tabs may send the same file.

**Review.** If only the leading tab may send files, the test never ends.
