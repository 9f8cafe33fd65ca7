# After an upgrade, the source deleted the records of a table that was truncated while it was not published

**Found by** an independent test of the source's checks and comparisons, by a model.

**How it showed.** The upgraded source met a table that was being reloaded, and had no key. It took that out of its publication, and stopped. The table was truncated, half filled and given its key. The next start deleted the other half's records, and did not ask for `--copy-again`.

**The cause.** The slot cannot show the `TRUNCATE` of a table that is not published. The source allows for that by comparing the table's mark with the one from its last copy. Release 0.4 kept no marks, and a table with none was trusted.

**The fix.** Before it publishes a table that has records and no mark, the source stores an empty mark, which matches no other. If somebody else publishes the table again before that start, the source still cannot tell.

**The test** is `TestThePreviousReleasesTableIsNotTrustedOnceItHasBeenUnpublished`.

**The cost.** Such a table needs `--copy-again` if it lacks any row.
