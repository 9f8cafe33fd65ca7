# Forty tablets each added a photo, and seven photos existed

**How it showed.** An array had become a collection, and 40 tablets each added one photo offline. Every edit was acknowledged, and 33 photos were gone. Two devices that were one edit behind each other put back each other's parts of an address, and 36 additions of 1.00 to a decimal came to 3.00.

**Cause.** A write that would have been the 33rd to merge in a row through a lens replaced the whole value instead. The limit was there because each write's conflicts held a copy of all the cells under it.

**Fix.** There is no limit. A write whose conflicts would be large has one *chained* conflict instead, which names no loser and shares its cells with the record's previous one. The losers are found when conflicts are read, in one pass over the chain, so an amendment still changes them. The specification has the rules. A device remembers the fold of a long chain, and runs lenses only for its last cells. It applies the changes that arrive together in one pass over the record.

**Test.** `TestAFieldMergesAnyNumberOfTurnsInARow` in `model/lens/merging_test.go`; `model/lens/losers_test.go`; `internal/shard/space/chains_test.go`; `TestTheReferenceAgreesOnTheConflictsOfLongChains` in `lab/history/reference/chains_test.go`; `js/client/test/chains.test.ts`.

**Cost.** A new kind of conflict, in the store, on the wire and on devices. A record grows with its chain, and the server's reads of it slow down in proportion. The server stores a chain's cells again in each fold that adds to it, and a download looks through every chained conflict since the device's cursor.

**Review.** Edits of thousands of merging writes [stalled a device](long-chain-stalls-devices.md), and a download of a chain of over 24 MB [left out conflicts](large-chain-download-drops-conflicts.md). Both are fixed. The reference had stopped requiring a conflict for any write that a later one had overwritten. It now excuses one only if its author has had to be told, or if somebody who had seen its change has replaced that. Playing 150 crowded histories showed one mistake in the reference itself, which flagged a convert that fails on nulls. The code for erasing and expiring chained conflicts was read, and no fault was found.
