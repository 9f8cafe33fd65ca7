# The sink froze a large space, while `as_of` said that all was well

**How it showed.** A space had 70 MB of orders, so its `customers`, which are made from them, were too large to read. No later edit or erasure reached
any of its tables, and `as_of` stayed current.

**Cause.** The feed dropped a space's whole line for any problem, and counted the space as done.

**Fix.** A scan passes over what it cannot read, and the cursor notes that the collection has gaps. The rest of the space goes on, and that collection
is tried again every 15 s. Any problem but a quarantine holds `asOf` back.

**Test.** `TestACollectionThatIsTooLargeToReadStopsNoOther` in `internal/ops/sink/limits_test.go`.

**Cost.** The cursor has one more part. The rows of the collection that cannot be read stay as they were.

**Review.** An erasure was tried while the collection could not be read, and its values stayed. They no longer do: see
[sink-keeps-erased-values-in-a-gap](sink-keeps-erased-values-in-a-gap.md). Gaps across a failover were only read.
