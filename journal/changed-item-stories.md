# The stories about items that changed

Release 0.1 worked out which item was which from its content, at every reading. The new core gives each item a hidden id at birth
([hidden-ids.md](hidden-ids.md)). When the new resolver first played the stories in `spec/vectors/lenses` and the cookbook, 49 about items gave another answer.

Six of those were faults of the new code or of its design, and the code changed:

- **A part with another serial number inherited a signature (four stories).** The design's matcher pairs any two leftover items that stand in the same place.
  It did report a guess, but the hidden value was on the wrong item. Now items whose keys differ never match. If they are otherwise alike, the removal is a conflict, which can bring the item back.
- **Clearing an array of plain values removed a row that had no value.** The port of the lens had returned early for null.
- **A row's id changed when it moved** to a record that had an item with the same chosen id. It now keeps the mark that its row had.

The other 43 changed, for these reasons.

| Stories | Before | Now | Why |
|---|---|---|---|
| 15 that spell an id, four of them in the cookbook | The id came from the key, or from the item as the lens showed it | It comes from the content that the create wrote. An item that is added later has a random id, so two stories no longer spell one | An id is fixed at birth, when a key may not yet be published |
| "the removal comes first", "if a new app has replaced the item", four about a plain item that is empty, and three in "a removed item is changed by an old app" | A late change brought a removed item back | The item stays removed, the change is made out of sight, and keeping the lost side brings back both | Nobody's removal is undone unasked. Two of these stories now go on to keep the lost side |
| "a late change to the first is a conflict" (also among the 15) | Two conflicts, since the change might have been for a like newcomer | One conflict, and the newcomer is untouched | The change names its item |
| Four in which an old app's addition "has lost to a write with no base" | A create from a stale copy removed the addition, with a conflict | The addition stays | A create of a record on show has a base, and writes only what differs |
| "a change to a rejected item" | It brought the item along | It is a conflict, and keeping it adds the item | A rejected op has no effect |
| "another item does not inherit it" | An item that shared nothing was new | One in the same place is a guess, so it has the hidden value, and that is a conflict. The story now checks both cases | A text that is reworded entirely also shares nothing. The matcher's numbers are in [hidden-ids.md](hidden-ids.md) |
| "only rather like a part", "a doubt may be deep inside", "its writer gives no base" | A change to most of an item's values was a doubt | An item that keeps its label is sure. Two of the stories now change the label too | A tick and a remark are most of a checklist item's values |
| "that may be a correction or another part" | The lost side was the earlier array | It is the present array with the removed item | A conflict is about one item |
| "the loss of an id that its author chose" | The item kept its derived id, with a conflict | It takes the chosen id | `id` is an ordinary field. Two chosen ids for one key are a conflict |
| "one that leaves no trace of the other" | A conflict at once | A conflict only if its author takes the item back | Both adders have a claim on the item |
| "items whose ids are made from their content are two" | A chosen id that started with `~_` did not count as one | Any chosen id does. The story adds items with no id | The mark no longer means anything in a chosen id |
| "so it is if a third has written the list since" | The third writer was told too | Only the one whose value was lost is told | The third had not changed that item |
| "the third takes it back" | | The same two conflicts, in the other order | They come in the order of the claims |
| Four that list stored cells | Old apps' writes were kept as a trail, and an empty array dropped earlier cells | A write replaces the same version's earlier one. An empty array is an ordinary cell | No trail is needed, and a field never has more than seven cells |

## A second reading

A model that wrote neither the core nor these changes read each row against the design's list of what users see change. It did not play the old stories again.

The rows follow from the design. Where a removal now stands against a late change, the change is told and can be kept. Three rows give a user less than before:

- **"Another item does not inherit it" now expects that it does,** with a conflict. On real nodes `keep("lost")` leaves the hidden value on the wrong item. It is a known issue, with a test in [`untold.test.ts`](../js/client/test/untold.test.ts).
- **An item that keeps its label is sure,** so a copy that replaces an item with one of the same label passes on its hidden values unreported. The design lists this among what cannot be told from a deliberate edit. The stories now change the label, so they no longer pin this case.
- **"One that leaves no trace of the other"** tells nobody that two additions became one item. No value is lost, so that is sound.

A later reader found the first of those three fixed: `keep("lost")` takes the hidden value off the wrong item, and its test passes. Since the switch, only the two stories of [entities](changed-verdict-tests.md) have changed in `spec/vectors`.
