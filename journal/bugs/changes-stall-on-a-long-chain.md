# A follower of `changes` got no further on a record with a long chain of merges

**How it showed.** In the promise check (D16, seed 4202, five nodes), a follower stayed at edit 682 of 835 for 40 seconds. It
gave each request 4 seconds. Its last request got nothing after 5 seconds, which is how long a read waits for a subject's turn.

**Cause.** A page was bounded in items and in bytes, but not in time. Each edit of a chain on an array of 50 items takes milliseconds to
translate, since the chain is folded before and after it. A page of such edits took 5 seconds, and nothing is sent until a page is whole. So
the follower gave up and asked for the same page again, and was charged for each one. A page that took over the API's own wait of
10 seconds could not be read by any follower, short of giving a `limit`. A record's history had the same fault.

**Fix.** A question says how long its asker waits. A page of changes ends after a fortieth of that, and a page of history after a
quarter. It always has one edit. On that run's data, the first lines now come after 0.3 seconds instead of 5, and the stream is the same, byte for byte.

**Test.** `TestASlowPageEndsEarlyAndStillAdvances` in `internal/edge/api/slow_page_test.go`.

**Cost.** That stream takes up to a fifth longer in all, since each page prepares its records again. A question between nodes has one more optional field.

**Review.** The replay before a page was still unbounded: see [replay-outlasts-its-request](replay-outlasts-its-request.md).
