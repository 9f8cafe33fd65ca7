# Thousands of slow downloads left no memory for a large edit

**How it showed.** 2,000 devices that downloaded at 256 kbit held over 99% of `--memory-bytes` for minutes. In a test of the budget alone, a request for a few megabytes then got no room.

**Cause.** Each download had to leave free only seven times what its own subject held.

**Fix.** Downloads and uploads also leave a sixteenth of the budget free.

**Test.** `TestThousandsOfSlowDownloadsLeaveRoomForALargeEdit` in `internal/budget/budget_test.go`.

**Cost.** Transfers have 6% less memory to share.

**Review.** The test fails if transfers leave nothing free.
