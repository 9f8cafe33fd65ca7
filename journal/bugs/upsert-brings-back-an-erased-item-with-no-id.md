# An upsert makes an erased item with no id again

**Who found it.** The model that fixed imports listed these cases as left over. An independent test, by another model, wrote their scripts.

**How it showed.** An item with no id in the file is erased, and the same file makes it again, in three cases.

- An earlier release imported it: `lab/open/office/same-file-brings-back-an-erased-item-that-04-imported.mjs`, which needs `SHAPESHIFT_04`.
- It is an entry of a list of plain values: `lab/open/office/same-file-brings-back-an-erased-entry-of-a-plain-list.mjs`.
- Its record has since moved to another space: `lab/open/office/same-file-brings-back-an-erased-item-of-a-moved-job.mjs`.

**The cause.** None was recorded. The scripts pass if, in turn, the present release makes the first import, the entry is taken out of the file, or the record does not move.

**It is open.** Otherwise a row that adds an item with no id to a list from which such an item was erased is now bad. That fix does not reach these cases, and no further one is designed.
