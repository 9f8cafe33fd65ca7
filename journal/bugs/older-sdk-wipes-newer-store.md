# Going back to an older SDK deleted the pending edits of an encrypted store

**How it showed.** An encrypted store with three pending edits, written by the present SDK, was opened by that of `343d60c`. It reported damage, and the edits were gone for good. It opened the other stores too, whose rows now have fields that it does not know.

**Cause.** The rows had changed and the format number had not. In an encrypted store the number would not have helped, because the older SDK could not read the row that holds it. And an older tab adds no guard when it commits to IndexedDB, so a newer one could have committed over its writes.

**Fix.** The SDK's format became 3 and the Go client's 2. Each reads the one before, and renumbers it. An encrypted store keeps the device's row as bytes, with a copy as an object for repairs. IndexedDB's version is 2, which closes an older tab's database. Stores that the older clients wrote, with pending edits and (in the SDK) a photo, were opened by the new ones and delivered everything. The older clients then refused them.

**Test.** "an SDK that reads only bytes finds the format of an encrypted store" and the two after it in `js/client/test/storage/damage.test.ts`, and `TestStorageOfAnotherFormat` in `client/storage_test.go`.

**Cost.** Three format numbers. An older tab that is open cannot save until it is reloaded, and the older SDK's error on IndexedDB is the browser's own, about a lower version.

**Review.** If an encrypted store keeps the device's row only as text, the first test fails. Both stores later changed [without a new
number](device-store-keeps-its-number.md), which is mended.
