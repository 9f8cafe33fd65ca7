# One subject could hold up everybody's unfinished moves and forwarded edits

**How it showed.** It was found by reading. A node finishes the moves and forwarded edits that their senders have left, eight at a time. Each waits up
to a minute for its subject's budget. So a subject that was over its budget, and had left many, kept another crew's record frozen for minutes.

**Cause.** The eight places went to whoever was listed first, and the loop that lists them waited for a place.

**Fix.** A subject has at most two of the places, and its other deliveries wait in a line of their own.

**Test.** `TestOneSubjectsDeliveriesHoldUpNobodyElses` in `internal/shard/routing/carriers_test.go`.

**Cost.** One subject's left deliveries are finished two at a time.

**Review.** The test fails if one subject may take all eight places. Nothing else was tried.
