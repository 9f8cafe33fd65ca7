# An erasure left a photo that its record had once named by a bare hash

**How it showed.** A record held a photo's hash, of which a lens made a `file`. The hash was overwritten and trimmed from the log, or was in a
rejected edit that expired, or moved away. Erasing the record then left the photo. The collector's rule for absent devices missed it too.

**Cause.** The mentions that outlast the log were made only for whole references.

**Fix.** A bare hash has a mention too, if the space has that file at the time. Other text that looks like a hash still leaves no trace.

**Test.** `TestAnErasureFindsTheFilesThatWereOnceNamedByBareHashes` in `internal/shard/space/mentions_test.go`.

**Cost.** A space that has files opens each entry of its log before it trims it.

**Review.** The test fails if bare hashes are passed over. A rejected edit with 5,000 hashes of files that the space lacks left no mention.
