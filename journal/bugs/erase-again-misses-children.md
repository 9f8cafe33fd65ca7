# `erase again` left an erased child in a restored cluster

**How it showed.** A letter existed at a backup, was then linked to its customer, and was erased with her. After the restore, `erase again` said that
all was in force, and the letter was back.

**Cause.** `erase list` named only the root of each erasure, and the restored cluster found children by the links that the backup had.

**Fix.** The list names every record that was erased for good. That also reserves the ids of children that are newer than the backup.

**Test.** `erase_again.txtar` in `internal/ops/cli/testdata`.

**Cost.** The list has a line for each child, and `erase again` makes a request for each.

**Review.** The script fails if only roots are listed. Nothing else was tried.
