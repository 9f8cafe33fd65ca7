# One key of a map made its record unreadable over HTTP

**How it showed.** A lens failed on an entry of a map whose key held a zero byte. The answer to a read of the record then had a header that clients
refuse. A very long key made a header as long.

**Cause.** `Shapeshift-Untranslated` held each path as it was.

**Fix.** The header has U+FFFD for a control character, and the first 200 bytes of each path.

**Test.** `TestNoKeyOfAMapCanSpoilTheHeaderThatNamesUntranslatedFields` in `internal/edge/api/follower_test.go`.

**Cost.** None.

**Review.** The test fails if the path goes into the header as it is. Nothing else was tried.
