# After a field became a sum, an edit brought back a value that had lost a conflict

**How it showed.** Ana's 4 replaced an unseen 5, which a new app had written through a lens. The field then became a sum. Ana, who had seen everything, wrote 6 while another edit of hers had no verdict, and read 8.
`TestLaws` found it, once in over a thousand runs.

**Cause.** A cell that contests only its own slot may continue only another such cell. The code counted the earlier cell's contested slots, and did not check that the only one was its own.

**Fix.** It checks that, as section 8.2 of the specification says.

**Test.** `TestAnEditOnTopDoesNotAddUpAWriteFromBeforeTheRule` in `model/lens/ontop_test.go`.

**Cost.** One more cell, until a plain write ends the chain.

**Review.** The test no longer fails without this fix alone, since [a write with no rival continues no cell](removal-cancelled-by-applied-addition.md). Without both, Ana reads 8 again. `TestLaws` passed 12,000 fresh histories in each of its modes.
