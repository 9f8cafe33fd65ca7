# After a restore, a returning move of an item undid a later one, untold

**Found by** the random laws of arrays, on seeds 1142 and 1807.

**How it showed.** Cy moved an item from P to Q. Ana saw that and moved it back, offline. After a restore her move arrived first and found the item in P, and then his took it to Q.

**Cause.** A move that finds its item in place left no claim if its author had added the item, unless the move was itself returning. Hers had only been pending.

**Fix.** Any move from before a restore leaves that claim.

**Test.** Both seeds are in `TestLawsOnSeedsThatHaveFailed`.

**Cost.** None.
