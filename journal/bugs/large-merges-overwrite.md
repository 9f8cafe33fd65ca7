# A small edit replaced a colleague's large one, although the two could merge

**How it showed.** Bo added 2,000 members to a set, and Ana, offline, added one. The set then had Ana's member alone, with a conflict. The same happened when a merged text came to 1 MB, when a write removed most of a large value, and when an edit was over 1 MiB with its bases.

**Cause.** Each of these bounds on cost fell back to a plain write, as [the limit of 32 merges](merge-limit-items.md) did.

**Fix.** A merge that is too large to make at once is left to the fold, which has no such bounds. An edit keeps the bases that it needs, and is refused as `too_large` if they do not fit. What is left is the record's quota, which now counts the work of reading a chain. It rejects, and keeps, only a write that would lengthen the chain.

**Test.** `TestNoSizeMakesAWriteReplaceWhatItDidNotChange` in `model/lens/losers_test.go`; `TestAChainThatFillsTheQuotaRejectsOnlyTheWritesThatWouldLengthenIt` in `internal/shard/space/chains_test.go`; "a write that is too small to merge at once still merges" in `js/client/test/races.test.ts`.

**Cost.** Such a record takes longer to read until its chain ends. A space is measured after every 8,000 writes that may merge. An HTTP write to a text or a set that has a base and no cursor takes one more read. A value of over half a megabyte that merges cannot be changed at both ends in one edit.

**Review.** The quota on chains was [measured too seldom](long-chain-stalls-devices.md), a small clash over an item [omitted the lost value](clash-omits-replaced-item.md), and an edit that an older SDK had queued [lost all its bases](large-queued-edit-loses-all-bases.md). All three are fixed.
