# Five failures of the fault suite and of the laws, none of them a lost edit

**Found by** the fault suite and the resolver's random laws, on a busy machine.

**A space at the end of a text counted as a word.** Two runs in 40 had a needless doubt. An author had typed `"31521  wip "` over her own rejected `"82664 done "`. The list of a text's words ends with an empty one if the text ends with a space, so the two seemed to share a word. The judge was right, and release 0.3 has the same code. The comparison now leaves out those spaces, and [a vector](../../spec/vectors/lenses/rejected.yaml) tests that. The first guess, that the faster resolver had caused it, was wrong.

**A piece that showed beside a pending write is doubted.** This was one run in 19 with moves, and neither the moves nor the rejected edit had a part in it. A device showed a colleague's city beside its own pending address. The server had to keep that address whole, which removed the city and told the colleague. The device's next address had the city's name in it, which the server took for a piece of a rejected edit. Release 0.3 does the same. To require a known rejection would have ended it, but could silence the doubt where the rejection is no longer known. The field's book already notes where each part ceased to hold a value. So a piece is now explained if the author had a pending write, and its part still held that value after her cursor. [The test](../../model/resolve/shown_through_test.go) was marked as expected to fail.

**A failed run reported losses that were none.** At a load average of 337, `TestShortRun` got no ack from one space for two minutes, and then reported 1,065 violations of P1. A run that had failed read its logs while its devices were still sending. A run that was made to give up just after a restart reported 553 in one of two tries. To stop the devices was not enough, since the nodes still had pushes to decide. A failed run now waits for those too, and all of six such runs then kept every promise.

The stall itself is not explained. That space's log could be read within 12 s of the failure, and the check asks for an answer within 1 s, while a device's edit then took 6.6 s. That suggests starved cores, but the nodes' logs were not kept. The message now says what had held the writer up.

**The judge of values was wrong in seed 50102.** It allowed that a colleague's part shows beside a pending write, but not once the split had been rolled back, and the next write was therefore whole. That write's base was exactly the present value. The judge now allows just that case. Two planted bugs break the law in 125 and 21 of 150 histories, before and after the change.
