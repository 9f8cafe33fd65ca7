# A test of a reader that is behind failed on a busy machine

**Found by** CI.

**How it showed.** In "goes on reading its revision while another process replaces the records", a row that the test had chosen beforehand was `undefined`.

**Cause.** A store now looks for other processes' commits every 2 s. If the replacement took longer than that, the reader had rightly gone on to the new revision, which has no such row. The test assumed that a reader never catches up by itself.

**Fix.** The test's reader cannot ask for the revision, so it stays behind however long the test takes. The assertion is unchanged.

**Test.** That one, in `js/client/test/storage/on-disk.test.ts`. A new test beside it checks that a result which an app holds stays whole when its store does catch up.

**Cost.** None.
