# `move` waited for ever on a node that never answered

**How it showed.** With the first URL frozen, the call never tried the next.

**Cause.** The request had no time limit.

**Fix.** A node has 15 s to answer, and each later one 15 s more. It is safe to ask again.

**Test.** "a move is asked of the next node if one never answers" in `js/client/test/asking.test.ts`.

**Cost.** None.

**Review.** If the request is never given up, the test finds that the next node is not asked.
