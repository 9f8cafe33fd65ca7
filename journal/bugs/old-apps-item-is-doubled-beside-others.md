# An old app's addition that is made again still doubles an item, if other items come or go with it

**How it showed.** In a review of [the fix for an old app](old-apps-item-is-doubled.md). An old app adds a saw to an array with no key, and changes it. The addition is rejected, and the change brings the saw along.
A retry adds the saw again, with no conflict, if the change also removed another item, or if the addition had two equal saws. So does an admin's request, if the addition replaced another item.

**Cause.** The SDK takes an item with no id for changed only if no equal one is left and the array is no shorter. The server looks for a twin only if the array has grown.

**Fix.** The SDK pairs the items of a change with those of its base, and with what the record held, as the merge does. The server no longer compares lengths: any item whose id the base lacks may be a twin.

**Test.** "an old app's retry adds no item twice if its change has …" and "an old app's addition that an admin applies is a conflict if it replaced an item" in `js/client/test/doubts.test.ts`.
`js/client/test/retries.test.ts` plays 192 such stories on a real node, and counts the items.

**Cost.** An old app's change to an item that an admin applies is now decided alone too, with a read of its record.

**Review.** We played 128 further stories on a real node, half of them on an old app: three equal saws, and a change that also reverses the array, adds another item, is followed by a second change, or has its conflict dismissed.
Each item was there once. The admin's path was only read.
