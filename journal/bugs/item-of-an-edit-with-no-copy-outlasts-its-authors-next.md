# An item that a device wrote with no copy outlasted its own next write

**Found by** a model, with `fleet faults --seed 13 --moves --nodes 3 --faults 20 --rate 600` on a busy machine. Seeds 11 and 12 passed.

**How it showed.** One field of 24,446 edits failed P1 and P12. A device set a list inside a JSON field of a job to one text, and later to another. The job then had both texts, and the judge expected only the second.

**Cause, as far as it is known.** The job had moved, and the first edit has no cursor and no home, so the device had no copy and the space supplied the home. The second edit has the home, and its base is a colleague's value, without the first edit's text. So the device seems not to have shown its pending edit on the copy that had arrived meanwhile, and the merge kept an item that the second edit had never removed.

**Played again.** [A script](../../lab/open/scopes/go-edit-with-no-copy-does-not-show-on-a-moved-job.mjs) has a Go app update a moved job that it lacks, and receive that job while the edit is pending. The job shows without her title, and the array ends with the items of both of her writes. If the job has never moved, it shows her title, and the array ends with the second item alone. So the judge was right.
By reading, `lay` in `model/pending/space.go` takes the copy for another record, since its home is not the one that the edit assumed. The SDK refuses an update of a record that it lacks.

**Why it is open.** No value is lost, and it was traced at the end of the work on this release. No fix was tried. One would let an edit that has no home show on whatever record has its id.

One run with zones 60 ms apart, on [an experimental build](late-edits-across-distant-zones-crawl.md), also had one P12, for a needless doubt about an address. It was not traced.
