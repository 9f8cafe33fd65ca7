# The server tells of a conflict between a whole and a part that the checker rules out

**How it showed.** `shapeshift fleet faults --moves --nodes 3 --faults 12 --rate 600 --runs 1 --seed 9900` failed P12 on one conflict, of 12,703. The job `j26` had these writes in turn:

| Author | Version | Write | Had seen the whole |
|---|---|---|---|
| Ana | 2 | `postcode` to `35560, wip ` | It came later |
| Bo | 1 | `address` to `open, 10445, 41176, 36851`, with no base | |
| Cy | 4 | `site.street` | Not traced |
| Di | 4 | `site.city`, and then `site.city` and `site.street` | No |
| Ana | 2 | `postcode`, with her first as its base | No |

The server said that Bo's address had lost to Ana's second postcode. The reference allows no conflict of those two edits at all. It lets that postcode conflict only with two writes from before the address, though it lets the address lose to many later ones.

**Cause.** Not known. Ana did overwrite a part of an address that she had not seen, so the fault may be in the reference. The run had no restore and no unsafe recovery.

**Fix.** None yet. The writes above were read from the history, but have not been replayed alone.

**Test.** None yet.

**Cost.** None.
