# A photo was served just after its erasure had returned

**Found by** an independent test of the core.

**How it showed.** In 11 of 703 random stories with a short `--erase-within`, a space that had lent the photo still served it for a moment.

**Cause.** The erasure visited the lenders that it had told itself. If background work had told one first, it did not know of that.

**Fix.** The leader remembers each space that has been told, until an erasure has asked.

**Test.** [loans_test.go](../../internal/edge/files/loans_test.go).

**Cost.** None.
