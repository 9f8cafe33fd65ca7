# A retried item is taken for an equal one that a colleague has just added

**How it showed.** In a review of [the fix for a lost retry](retried-item-is-lost-with-its-change.md). Ana retries her addition of a saw while her change to it is pending. Bo adds an equal saw, which reaches the server before both.
Her change goes to his saw, and her retry adds none. There is one saw where there should be two, and nobody is told. It is a cost of [the fix for a doubled item](retried-item-is-doubled.md).

**Cause.** The ids of both saws are made from their content. The device takes its pending change for proof that the saw will come along, and the server's record does not say whose saw the change has met.

**Fix.** While the change is pending there is no proof, so the device no longer acts on one. The retry shows at once, as it will probably turn out, and waits in the queue. Once the log has told what the change met,
the device decides whether the retry adds the item, and sends it. That holds for an old app too, whose item [was doubled](old-apps-item-is-doubled.md) in this case. If the change is rejected, the retry is a plain addition.
If the device cannot hear, because the record has moved or it no longer follows the space, the retry adds the item and is a conflict.
We had first tried to let the retry add such an item as usual. That doubles it whenever no colleague has added one, which is far more common.

**Test.** "a retry adds its item if a colleague adds an equal one first", "an old app's retry adds no item twice while its change to the item is pending" and the four tests after it in `js/client/test/restores.test.ts`, and `js/client/test/retries.test.ts`.

**Cost.** Such a retry, and the edits behind it, are sent a round trip later. After a restore they wait for the download. With the other fixes for items, it takes the SDK's core past its guard, [which is raised](../test-changes.md#items-that-are-retried-or-come-along).

**Review.** We tried to stall the wait. It ended after a relaunch, a denial of the space, two restores in a row, and a restore that the storage had no room to record.
It [did not end on a full device](waiting-retry-stalls-a-full-device.md), which is fixed. The mark could also give an op more entries than a server takes, and now makes room as it does in Go.
