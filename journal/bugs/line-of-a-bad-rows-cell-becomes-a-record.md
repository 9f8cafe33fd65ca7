# A line of a bad row's cell became a record

**Found by** an independent test of the back office.

**How it showed.** A quoted cell of three lines had an inch mark that was not doubled. Its second line was imported.

**Cause.** After any wrong quote the reader went on from the next line, so that an unclosed quote would cost only one row.

**Fix.** The reader goes on to the quote that ends the cell, and names the row's last line. It goes back only if there is none before the next quoted cell. A cell of a `.tsv` file that looks quoted had the same fault. An independent test showed that at first an inch mark 500 rows further down counted as the end of the cell. So the reader also goes back if that line is a whole row, whose quote follows a digit or is one of a pair.

**Test.** `TestNoPartOfABadRowBecomesARecord` in `internal/ops/cli/import_test.go`.

**Cost.** By reasoning, the lines of a bad cell are still read as rows if its last line looks like such a row.
