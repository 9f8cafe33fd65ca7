# An item that a device wrote with no copy outlasted its own next write

**Found by** a model, with `fleet faults --seed 13 --moves --nodes 3 --faults 20 --rate 600` on a busy machine. Seeds 11 and 12 passed.

**How it showed.** One field of 24,446 edits failed P1 and P12. A device set a list inside a JSON field of a job to one text, and later to another. The job then had both texts, and the judge expected only the second.

**Cause, as far as it is known.** The job had moved, and the first edit has no cursor and no home, so the device had no copy and the space supplied the home. The second edit has the home, and its base is a colleague's value, without the first edit's text. So the device seems not to have shown its pending edit on the copy that had arrived meanwhile, and the merge kept an item that the second edit had never removed. This is read from the two edits, and was not played again.

**Why it is open.** No value was lost, and the merge agrees with the bases. Either a device should show such an edit on the record once that arrives, or the judge should not take it that an author has seen her own edit there. It has no script yet. One would have a device update a moved record before its first sync, receive the record while that edit is pending, and write the same array again.

One run with zones 60 ms apart, on [an experimental build](late-edits-across-distant-zones-crawl.md), also had one P12, for a needless doubt about an address. It was not traced.
