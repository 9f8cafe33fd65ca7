# A download left out some conflicts of a very large record

**How it showed.** A record's chain of merged writes held over 24 MB, and one write replaced the changes of 31 others. Their device was not told of the last few.

**Cause.** The server sends such a device the single overwrites in place of the chain, and stopped without a word when the step held 24 MB.

**Fix.** The overwrites of such a write begin a step of their own, and all are sent. Only past 48 MB do they go without their values, marked `omitted`.

**Test.** `TestADownloadBringsTheConflictsOfAChainThatIsTooLargeToSend` in `internal/shard/space/chains_test.go`.

**Cost.** None.

**Review.** The test fails if the step stops at 24 MB again. We had two writers in a row each replace the whole chain, with 31 turns of 900 KB and with 45 of 450 KB. The first passes 48 MB, so some values were omitted. Every frame could be decoded, and in both the device got all the overwrites but one. We looked at that one in the first case: it was between the two other writers, and did not concern the device.
