# After an addition had overflowed, its author wrote 0 and read a huge number

**How it showed.** A lens made a figure near 2^53 out of a small one. An addition on top of a rejected edit overflowed, and so replaced that figure. Its author synced, wrote 0 while another edit was pending, and read the huge figure. Law 9 excused this.

**Cause.** The two writes became one cell, which no longer overflowed. Their size was judged by the cell under them, although a lens with no scale may make anything of that.

**Fix.** Behind such a lens, two additions become one cell only if the author has not yet received the earlier one. A backlog still keeps one cell. The law has lost its exception.

**Test.** `TestAWriteAfterAnOverflowOnTopReadsAsWritten` in `model/lens/sums_test.go`.

**Cost.** Each such write adds a cell, until the field is written by somebody who has no edit pending on the record.

**Review.** Without the fix in Go, the test fails. Of 10,000 further random histories of a sum, one broke law 9, with or without the later fixes to sums: [a write on top of a figure that did not translate](write-on-top-of-an-untranslated-sum.md).
