# An erasure left a file that arrived after its hash had left the log

**How it showed.** A record held a photo's bare hash, which was overwritten and trimmed. The photo was uploaded only then. Erasing the record left it.

**Cause.** A bare hash got a mention only if the space had the file at that time.

**Fix.** If the catalog has any field for files, every bare hash gets a mention, which is marked as bare. An erasure takes such a hash for a file only if the space has been offered one by it.

**Test.** `TestAnErasureFindsAFileThatWasOfferedAfterItsBareHashHadLeftTheLog` in `internal/shard/space/mentions_test.go`.

**Cost.** With such a catalog, every space opens each entry of its log before it trims it, and keeps a row for each value that has 64 hexadecimal digits. That row has one more field.

**Review.** With mentions only for the files that a space has, the test fails. Nothing else was run against it.
