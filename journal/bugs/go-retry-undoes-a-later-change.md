# In Go, a retry added an item again that a later change had brought along

**How it showed.** In a review of [`Client.Retry`](go-resent-edit-counts-twice.md). Ana added a saw in an edit that was rejected, and marked it as worn in one that was not. She retried the first.
In an old app the saw read as new again, or was there twice if the items had no key, and no conflict was listed. In a new app her change was undone with a conflict. That breaks D24.

**Cause.** The Go client looked for the item only by an id that the app's own version shows, and then only disputed the write.

**Fix.** It now does as the SDK does (`model/lens/brought.go`). The conflict of the later change proves that it met no such item, and the retry then has the item in its base, so that it does not add it.
If that conflict is dismissed, it is only hidden until the rejected edit has gone. With no proof, the retry is disputed if the record has the item with other values, in any version. [That case is still open](go-retry-does-not-wait.md).

**Test.** `TestARetryDoesNotAddAnItemThatALaterChangeHasBroughtAlong` in `client/forms_test.go`, and the cases with a move in `TestARetryMergesAsTheEditWouldHaveAndTakesEffectOnce`. In random histories of rejected and retried items, Go and the SDK ended with the same items.

**Cost.** A retry reads the device's conflicts. A retried item with no key is a conflict if a colleague has added a like one with other values. So is any retried addition to a record that has moved to a space which the device does not follow.

**Review.** The test fails with the fix undone. We retried an edit that added two keyed items and changed a third, when only one had been brought along and the conflict had been dismissed: at once, after an upgrade, after a second rejection, and after a colleague had added an item or changed that one.
Each ended with the right items and no new conflict. A colleague's own item with that key was a conflict. If the item has been brought along and then removed, the retry adds it as it first was, with no conflict. The SDK does the same.
