# An old app's addition that is made again doubles an item

**How it showed.** In a review of [the fix for a new app](item-is-doubled-for-want-of-proof.md). An old app adds a saw to an array that a newer version shows as a list, and changes it. The addition is rejected, and the change brings the saw along.
If the addition was then retried, or applied by an admin, the array had the saw in both forms, with no conflict. If the items had a key, a retry undid the change.

**Cause.** The SDK and the server looked only at writes to the list, whose items have ids. An old app writes the array, and a lens gives the ids.

**Fix.** Both take the ids from that lens. A retry leaves the item out if the change's conflict proves that it came along, and an admin's request is a conflict.

If the change was still pending at the retry, an item with no key was doubled as before. An old app's change can go to a colleague's item that is only alike, so it is no proof. Such a retry now [waits for the change](retried-item-is-taken-for-an-equal-one.md).

**Test.** "an app of version 1 retries an addition, and has its item once", and version 1 of "an addition that an admin applies …", in `js/client/test/doubts.test.ts`.
"an old app's retry adds no item twice while its change to the item is pending" is in `js/client/test/restores.test.ts`.

**Cost.** As for a new app.

**Review.** Both tests of version 1 fail without the fix: the retry without its part in the SDK, and the admin's request without its part in the server. On a real node we tried seven stories with each.
It holds for two different additions, two changes, and an addition at the front. [Three cases still double the item in silence](old-apps-item-is-doubled-beside-others.md).
