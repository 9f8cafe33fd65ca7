# A writer could again keep a crew's records frozen, by moving one with many marks

**How it showed.** The case of [marks-freeze-a-move](marks-freeze-a-move.md) failed again, once marks [went ahead of a move](retries-make-a-record-unmovable.md). With 34,000 marks the
mover got 429, and her crewmates' pages got 503.

**Cause.** Each page of marks waited for the mover's budget, which allows about 1 MB a second, while the records were frozen. Nothing bounded their number, and a
carrier that had not finished within its minute began again from the first.

**Fix.** The marks are sent at once, and paid for afterwards. A move whose marks take over 64 MiB, which is 200,000 or more, is refused with 413 before any is sent.

**Test.** `TestFrozenRecordsDoNotWaitForTheirMoverToPayForMarks` in `internal/shard/routing/routing_test.go`, and
`TestAMoveWithMarksThatWouldTakeLongToSendIsRefusedAtOnce` in `internal/shard/space/hostile_test.go`.

**Cost.** A record with that many retried writes cannot move. It can still be read and edited.

**Review.** The test of the limit fails without it. When a crewmate's edit carried out the move, [the crewmate paid for the marks](crewmate-pays-for-marks.md).
