# Two Go devices that added the same tag shared one item

**How it showed.** Ana added the tag `gas` to a list that her version shows as an array, and removed it. Bo, offline, added `gas` and another. His whole edit was rejected as `record_deleted`.

**Cause.** An item with no id got one made from its content. HTTP needs that, so that a repeated request is the same edit. A device resolves an edit only once.

**Fix.** On a device the id also depends on the launch and the number of the edit.

**Test.** `TestTwoDevicesThatAddTheSameTagMakeTwoItems` in `client/forms_test.go`.

**Cost.** Two devices that add the same tag make two items, as with the SDK.

**Review.** The case that first showed it was run again, and Go ends as the SDK does. The salt was read: it has the space, the launch and the number, and a retry sends the ids that were first made. Nothing more was tried.
