# Two people added the same item, and one took both back, if either app was new or a third had written

**How it showed.** In a review of [the fix for two old apps](twin-item-goes-with-its-double.md), as four stories. Ana and Bo each add a line with the id 1, and Bo then removes his. Hers went too, with no conflict,
if either of them had the version with the list. It also did if both were old, and a third old app had changed the array in between.

**Cause.** Only writes to one slot that is no list had shares in twins. And a write that did not merge dropped each share whose piece its value lacked, where it looked for a whole item, and the piece was a name.

**Fix.** A write to a list has such shares too, and they count across slots. An item whose id was made from its key goes by the key, as it does for an old app. An id that was made from an item's content has none, since both such items are kept. A write that does not merge keeps a share while any item has that name.

The test then showed that `keep("lost")` threw `invalid` for a share whose loser has another version. It wrote the winner's slot at the loser's version. It now uses the winner's version if the loser's lacks that slot.

**Test.** "apps of any versions add an item with one id, and one of them takes it back", and "nor does a third app's write make the record forget", in `spec/vectors/lenses/items.yaml`, for Go, the SDK and the reference.
`js/client/test/doubts.test.ts` keeps the lost side on real devices.

**Cost.** Two shares for each write to a list that makes twins. For a new app to change the key of a twin counts as removing it.

**Review.** We tried three twins in three versions, of which the last gives the items another field. Each author took theirs back, also after a change to it and after another item had come, and somebody who had seen them all removed it.
We found nothing. Those stories are now in `items.yaml`, for Go, the SDK and the reference.
