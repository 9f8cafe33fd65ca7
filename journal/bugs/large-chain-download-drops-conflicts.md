# A download left out some conflicts of a very large record

**How it showed.** A record's chain of merged writes held over 24 MB, and one write replaced the changes of 31 others. Their device was not told of the last few.

**Cause.** The server sends such a device the single overwrites in place of the chain, and stopped without a word when the step held 24 MB.

**Fix.** The overwrites of such a write begin a step of their own, and all are sent. Only past 48 MB do they go without their values, marked `omitted`.

**Test.** `TestADownloadBringsTheConflictsOfAChainThatIsTooLargeToSend` in `internal/shard/space/chains_test.go`.

**Cost.** None.
