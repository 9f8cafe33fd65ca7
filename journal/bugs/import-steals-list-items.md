# An import took list items from other records

**How it showed.** Two rows numbered their steps 1 and 2. The import said "0 bad", and the second record had taken the first one's step. A later
import overwrote an item that a technician had edited.

**Cause.** The import checked only each row's own id. To create a live id is an update, which also gives an item a new parent.

**Fix.** It checks the ids of a row's items against the source and the space, and reports the row as bad if one is taken. The shard also rejects an
imported edit that creates a live id, which closes the time between the check and the write.

**Test.** `import_exact.txtar` in `internal/ops/cli/testdata`, and `TestAnEditThatMayOnlyCreateLeavesATakenIDAlone` in
`internal/edge/api/edits_test.go`.

**Cost.** One more request for each thousand items. HTTP writers have a new option, `onlyNew`.

**Review.** The script fails if items' ids are not checked. An item whose id is a number made its row bad, and changed nothing. The items of an extracted array
[could still be overwritten](import-overwrites-an-item-of-an-array.md).
