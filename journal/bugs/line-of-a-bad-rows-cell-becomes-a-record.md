# A line of a bad row's cell became a record

**Found by** an independent test of the back office.

**How it showed.** A quoted cell of three lines had an inch mark that was not doubled. Its second line was imported.

**Cause.** After any wrong quote the reader went on from the next line, so that an unclosed quote would cost only one row.

**Fix.** The reader goes on to the quote that ends the cell, and names the row's last line. It goes back only if there is none before the next quoted cell. A cell of a `.tsv` file that looks quoted had the same fault.

**Test.** `TestNoPartOfABadRowBecomesARecord` in `internal/ops/cli/import_test.go`.

**Cost.** An unclosed quote takes further rows with it if a later cell ends in a quote. They are reported.
