# After a relaunch, a retry conflicts with the device's own earlier edit

**How it showed.** In a random run with deletes and retries. Ana wrote a field twice before she had heard of her first write, and the second edit was rejected. She retried it at a later launch. The server listed a conflict whose two sides were both hers. Without the relaunch it lists none.

**Cause.** This is inferred from the code. The retry keeps the first attempt's `seen`, which is from before her earlier write. It is sent under the new launch, and `retry` in `js/client/src/edit/editor.ts` does not have it follow the edits of the launch that first made it.

**Fix.** None yet. The retry should follow the edits that came before the rejected one.

**Test.** `lab/bugs/retry-conflicts-with-its-own-device.test.js` is expected to fail.

**Cost.** None.
