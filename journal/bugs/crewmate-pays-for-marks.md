# A writer whose edit met a frozen record paid for its mover's marks

**How it showed.** In a test. Mallory moves a record with many marks, and Ana's edit finds it frozen and so carries out the move. Ana was charged for the marks: 0.8 s for 14,400 of them, and by the same price about 13 s at the limit, in which her own edits would wait (P17).

**Cause.** The marks [were paid for afterwards](marks-ahead-freeze-a-move.md) by whoever had carried them.

**Fix.** Only the mover pays. Its own request and the shard's leader both carry in its name, and the marks count towards its daily quota whoever carries them.

**Test.** `TestWhoeverCarriesOutAnothersMoveDoesNotPayForItsMarks` in `internal/shard/routing/routing_test.go`.

**Cost.** The time that another writer spends on marks is charged to nobody. That writer still pays for the records themselves, which are at most 4 MiB.

**Review.** A second reader saw its test fail without the fix, and otherwise only read it. A mover that holds a second subject's token could have that one carry its marks, for which nobody then pays in time. That is the cost above, and the daily quota still counts them.
