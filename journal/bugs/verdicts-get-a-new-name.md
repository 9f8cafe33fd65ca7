# A backlog never got its verdicts on short connections

**How it showed.** A migration was published while a device was offline. After 175 short connections all its 601 edits were still
pending.

**Cause.** The verdicts were longer than a connection, and carried a random wait. So each connection was sent different bytes, and
could not continue from the last one's.

**Fix.** When verdicts have outcomes, their wait is derived from the push. It still differs between devices.

**Test.** `TestARepeatedPushGetsTheSameWait` in `internal/edge/gateway/push_test.go`.

**Cost.** None.

**Review.** With a random wait again, the test finds eight different waits.
