# A test of followers compared a copy with records from before a repair

**How it showed.** `TestACopyThatFollowsChangesEqualsTheRecords/random_union` failed once on a busy machine. The copy had a JSON text with spaces around it, and the record had none.

**The cause.** The test was wrong. It read the records, then brought the copy up to date, and compared the two. The sweep after an amendment logged a repair in between, so the copy was the newer.
The repair's line named the record as stale, as it should. Partial repairs were suspected, and have no part in it.

We held the sweep back, and let it run at 14 chosen checks. Before the records were read, it failed none. Between the two reads it failed checks 120 and 121, with the same text.

**The fix.** The test reads the log's head before and after, and reads both again if that has moved. So it still races the sweep, and compares at one position. It passes with the sweep forced between the reads at each of checks 117 to 128.
