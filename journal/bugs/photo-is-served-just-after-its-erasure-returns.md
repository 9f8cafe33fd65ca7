# A photo was served after its erasure had returned

**Found by** an independent test of the core.

**How it showed.** In 11 of 703 random stories with a short `--erase-within`, a space that had lent the photo still served it for a moment. After the first fix that came in 1 of 917 stories, and that photo was still served, and in the store, 25 s later.

**Cause.** There were two. The erasure visited the lenders that it had told itself. If background work had told one first, it did not know of that. And a lender asks its borrowers whether they name the file, and then drops its order to erase it. If a borrower finished its own erasure in between, and sent that order again, the lender dropped both.

**Fix.** The leader remembers each space that has been told, until an erasure has asked. An order has a stamp, and a space that spares a file keeps an order whose stamp has changed meanwhile. That memory did not outlast a fault, so [the erasure now searches the shards too](../confirming-an-erasure.md).

**Test.** [loans_test.go](../../internal/edge/files/loans_test.go).

**Cost.** None.
