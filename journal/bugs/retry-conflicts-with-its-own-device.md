# After a relaunch, a retry conflicts with the device's own earlier edit

**How it showed.** In a random run with deletes and retries. Ana wrote a field twice before she had heard of her first write, and the second edit was rejected. She retried it at a later launch. The server listed a conflict whose two sides were both hers. Without the relaunch it lists none.

**Cause.** The retry keeps the first attempt's `seen`, which is from before her earlier write. It is sent under the new launch, and `retry` in `js/client/src/edit/editor.ts` did not have it follow the edits of the launch that first made it.

**Fix.** An edit that is made again follows the edits before its first attempt, and each of the device's own writes in its record that `seen` leaves out. That holds for `retry`, and for
`keep("lost")` of the device's own refused work. A launch that the device does not remember may be a copy's, and is not followed. The Go client has no retry.

**Test.** "after a relaunch, retry conflicts with none of the device's own edits" in `js/client/test/retries.test.ts`, and the same for `keep`.

**Cost.** Such an op names a few more edits.

**Review.** Twelve cases ran on a real node: `retry` and `keep`, with or without a relaunch between the two edits, and a colleague's write before them, after them, or before a third edit of the device's own.
No conflict had the device on both sides, and the colleague was told whenever the retry replaced their value. Nothing was found.
