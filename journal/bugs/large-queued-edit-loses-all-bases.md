# An addition overwrote a sum, because the same edit had rewritten a long text

**How it showed.** An edit that an older SDK had queued was over 1 MiB with its bases. It went without any, and without the pending edits that it followed. So every field in it replaced the writes that it met.

**Cause.** The fallback for an edit that is too large dropped everything at once.

**Fix.** It drops the largest bases, until the edit fits. Only those fields overwrite an unseen write, with a conflict.

**Test.** "an edit that is too large with its bases loses only the largest" in `js/client/test/wire.test.ts`.

**Cost.** None.

**Review.** With every base dropped, the test fails. A second reader encoded 150 edits near the limit, with one to seven long texts and bases of many sizes. Each fitted, and kept the base of its sum and the edits that it followed.
