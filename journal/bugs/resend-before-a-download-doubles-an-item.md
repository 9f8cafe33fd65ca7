# A lost addition doubles its item, if it is sent again before the download of a second restore

**How it showed.** In the promise check's run of restores, with seed 8613, a list had an item twice. A restore had lost its addition, and its author's pending change had then brought it along. The addition was sent again just after the news of a second restore.
The check also called a later change to the item lost. It was not: its author saw both copies, and the second has the change.

**Cause.** The conflict of the applied change is [the proof that it brought the item](retried-item-is-doubled.md). While a space still held its records from before a restore, the SDK looked only for a pending change.

**Fix.** It now looks for the conflict too. The new restore may have lost that change, so the addition becomes one that brings the item along if it is missing, as it does behind a pending change. The Go client sends no lost edit again.

**Test.** "a lost addition that is sent again before the download of a second restore is there once" in `js/client/test/restores.test.ts`.

**Cost.** If the second restore has lost the change, and a colleague adds just the same item before the addition arrives, the two are one item.

**Review.** The test fails with the fix undone. Further cases had the conflict dismissed, two items in the addition, a second pending change, a change to every field, and the addition sent again after the download.
Each ran with and without the change in the second backup, and the SDK showed every item once. The server was scripted.
