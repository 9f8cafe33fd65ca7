# A cursor of a job's old space hides an overwrite in its new one

**Found** by an independent test of the office's tools, by a model.

**Symptom.** A program answered an event of the old space, with that event's cursor. Its edit followed the job, and replaced what the new crew had since written, with no conflict.

**Cause.** Positions of the two spaces were compared, and the old one had gone on counting.

**Fix.** The carrier tells the new space where the record left the old one, and the cursor reaches no further. A carrier of release 0.4 does not, and the position of the arrival then stands in. In the other direction, a cursor from before a record arrived goes by the bases.

**Test.** [`move_cursor_test.go`](../../internal/edge/api/move_cursor_test.go).

**Cost.** A new later field of a request, which release 0.4 ignores.
