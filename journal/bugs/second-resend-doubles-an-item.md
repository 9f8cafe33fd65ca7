# An item is doubled if a second restore loses both its change and its repeated addition

**How it showed.** In the promise check's run of restores, with seeds 9746 and 9748 and `--skip own`, an item with no id ended in its array twice. Its addition had been lost, and was sent again shortly before another restore.
Those records were not kept, and the seeds passed when they were run again. A story with real devices that fits the description showed it every time: a pending change brings the item along, the addition is sent again, a second restore loses both, and one `resend()` sends both.
In an old app the item instead went back to its first form, with a conflict.

**Cause.** An addition leaves its item out if [a pending change will bring it along](retried-item-is-doubled.md). The SDK looked for that change in the view, which does not yet show the edits that the same `resend()` is queueing.

**Fix.** It looks among those too, if the addition had left an item out before. The Go client sends no lost edit again.

**Test.** "an item is there once if a second restore loses its change and its repeated addition" in `js/client/test/restores.test.ts`.

**Cost.** Such an addition waits for the change's verdict, as it does behind a pending change.

**Review.** Its test fails with the fix undone. Sixteen stories with a real device had three restores each: a list with a key and one without, the old app and the new, and one or two pending changes, an applied change or a pending removal.
No item was doubled, and each restore ended as the first had. An addition that was sent again after its pending change or removal had one conflict, and after a removal the item was back.
