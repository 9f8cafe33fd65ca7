# An array's item outlives the erasure of its record, if it once had another

**How it showed.** A photo in an extracted array was given to a second job, and that job was erased. The photo's caption stayed in the log, and the change feed still showed the photo's create with all its values. The same steps with a list in place of the array left nothing.

**Cause.** An array is one value. To give an item to another record is to write both arrays, so the item is in the first record's earlier values, and in the base of the write that took it out.

**Fix.** None yet. The erasure no longer claims success, though: if a record that stays has had one of the items, it is refused with 422 and names that record, unless the admin passes `reserve`. That check uses the space's notes on where items went, so it misses an item that came before either record moved to another space. To drop the first record's earlier values whole would break its merges, and the log for devices that are catching up. To cut one item out of them, the server and both clients would have to rewrite every value and base, in every version's slot, and old apps' items have no ids but those derived from their content. We worked that out from the code, and did not build it.

**Test.** `lab/bugs/moved-item-outlives-erasure.test.js`, which is expected to fail. `TestAnErasureSaysThatAnItemIsInAnotherRecordsHistory` in `internal/edge/api` shows the refusal.

**Cost.** Such an erasure takes a second request.
