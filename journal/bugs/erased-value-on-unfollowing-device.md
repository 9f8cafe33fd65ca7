# A device that had left a space kept erased values

**How it showed.** After an erasure and a sync, `db.rejected` still showed the erased value.

**Cause.** Only the feed of a space told of its erasures.

**Fix.** At each sync the SDK and the Go client ask which records have been erased, of those in their rejected edits, edits set
aside and conflicts, wherever they have no feed. A device that has written to a space may ask even after losing access.

**Test.** "a device that has left a space forgets what is erased there" in `js/client/test/erasure.test.ts`, and
`TestADeviceThatHasLeftASpaceForgetsWhatIsErasedThere` in `client/erase_test.go`.

**Cost.** Protocol: a new frame. Such a device takes one more round trip to sync for each 32 of those records, or 5 s if their
shard is down.

**Review.** The records of a space that is kept and not followed still stayed. See [erased-record-stays-in-kept-space](erased-record-stays-in-kept-space.md).
