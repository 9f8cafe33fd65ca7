# One edit of many small writes to a large value held up its space

**Found by** a review of the limits, and then on a real node.

**How it showed.** One HTTP edit of 400 changes to rows of an array of 10,000 took 34 s of CPU, and was then rejected for its size. 4,000 writes to a short part of a long text took 11 s. 400 additions of a member that a set of 60,000 had already got no verdict in the 40 s that the probe had left.

**Cause.** Each op reads the whole value, both when a program's op is lowered and when any op is merged. Only the values that an edit logs were bounded, and these ops log little or nothing.

**Fix.** An edit may read 8 MiB again, and is then rejected as `too_large` and kept. Text counts an eighth, since it is quicker to read. The first reading of each field is free, so no edit of one op for each record is affected. The same edits now end in 0.9 to 3.1 s.

**Test.** `TestAnEditMayReadALargeValueAgainOnlySoOften` in [long_edits_test.go](../../model/resolve/long_edits_test.go).

**Cost.** Such an edit must be sent as several.
