# An import dropped rows and changed numbers, and said "0 bad"

**How it showed.** Five rows with tabs, two of which had a ditto mark, gave two records. A number of 19 digits in a `json` field was stored rounded.

**Cause.** Files with tabs were read with the quoting of CSV, and JSON was decoded through 64-bit floats.

**Fix.** In such a file a quote is an ordinary character, and a cell that could be read both ways is bad. `--format quoted-tsv` reads a file as
before. A row is also bad if it has a number that would read back as another, half of a surrogate pair, or a key twice.

**Test.** `import_exact.txtar` in `internal/ops/cli/testdata`.

**Cost.** A spreadsheet's file with tabs and quoted cells needs the new format's name. A number with more digits than a float holds must be rounded
first.

**Review.** The script fails if numbers are not checked. Repeated columns and keys, two objects on a line, and numbers such as `1e-400` and `0x10`
were all refused. Two other values were altered: see [import-changes-line-endings](import-changes-line-endings.md).
