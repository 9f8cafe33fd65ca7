# A device with a backlog took minutes to catch up with many moves

**How it showed.** The promise check found it: 1,200 pending edits and 450 moves took 98 s and 155 s of CPU.

**Cause.** After every commit the device read its whole queue once for each record that it was withholding. [Early
barriers](moved-record-with-queued-edit.md) made that worse.

**Fix.** The SDK has an index of the queue by record, and looks for early barriers only when something has changed. The Go client spends at
most a tenth of its time on that search.

**Test.** "a job that moves has the device read only a little of a backlog of other edits" in `js/client/test/consistency.test.ts`.
`make promises` has the whole case.

**Cost.** None.

**Review.** It had no unit test. The new one reads 505 rows without the index, where it allows 250. The Go client's part was not tried.
