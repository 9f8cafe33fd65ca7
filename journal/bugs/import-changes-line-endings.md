# An import changed the line endings within a cell, and cut a long fraction of a second

**How it showed.** A quoted cell of a CSV file with `\r\n` in it was stored with `\n`, and `10:00:00.1234567891` lost its last digit. The import
reported "0 bad".

**Cause.** Go's reader of CSV drops the carriage return of every line, even within a cell. A time in the form that databases write was rewritten
through a type that holds nanoseconds.

**Fix.** The import puts the carriage returns back from the row's own bytes, and copies the digits of the fraction.

**Test.** `TestACellKeepsItsLineEndings` and `TestATimeKeepsAllOfItsFraction` in `internal/ops/importer/source_test.go`.

**Cost.** None.

**Review.** This was only read. Looking for other ways in which an import changes data found [one](import-overwrites-an-item-of-an-array.md).
