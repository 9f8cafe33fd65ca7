# One edit of many small writes to a large value held up its space

**Found by** a review of the limits, and then on a real node.

**How it showed.** One HTTP edit of 400 changes to rows of an array of 10,000 took 34 s of CPU, and was then rejected for its size. 4,000 writes to a short part of a long text took 11 s. 400 additions of a member that a set of 60,000 had already got no verdict in the 40 s that the probe had left.

**Cause.** Each op reads the whole value, both when a program's op is lowered and when any op is merged. Only the values that an edit logs were bounded, and these ops log little or nothing.

**Fix.** An edit may read 8 MiB again, and is then rejected as `too_large` and kept. A text is quicker to read, so it counts an eighth if it merges, and otherwise 1/128. At first every text counted an eighth, which refused an edit that another test needs. The first reading of each field is free, so no edit of one op for each record is affected. The edits to the array and the set now end in 1.7 to 3.1 s. A retry after `too_large` now sends each op as an edit of its own, in both clients, since the same edit could never be applied.

**Test.** `TestAnEditMayReadALargeValueAgainOnlySoOften` in [long_edits_test.go](../../model/resolve/long_edits_test.go).

**Cost.** Such an edit is no longer applied as a whole. The SDK of release 0.2 keeps it, but retries it whole, so it waits for an upgrade of the app.
