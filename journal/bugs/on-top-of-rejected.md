# A rejected addition to a sum counted, and counted again when it was retried

**How it showed.** A sum was 10. Ana added 100, which was rejected, and then 1. Bo added 5. It read 111, and 211 after her retry. A held addition counted twice in the same way, and a rejected item of an array appeared with the next one.

**Cause.** The server dropped every base of an op that was made on top of a rejected edit. The op then wrote the whole value that its author had seen, with the rejected change in it.

**Fix.** Only a write to text loses its base. Any other keeps it, so only its own difference is applied. Such a write also merges when its author has missed nothing, even through a lens or with a field that has no value.

**Test.** `TestAnEditOnTopOfARejectedOneLeavesThatOut` in `model/lens/ontop_test.go`, and `TestAnAdditionOnTopOfARejectedOneCountsAlone` and `TestAHeldAdditionCountsOnceThoughTheNextWasMadeOnTopOfIt` in `internal/shard/space/again_test.go`.

**Cost.** None.

**Review.** Sums and sets that a lens introduces, with no value or with a null, still included the rejected edit. That is [fixed too](on-top-of-rejected-through-a-lens.md).
