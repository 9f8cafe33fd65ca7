# A revert missed damage that had returned before the work which it spoiled

**Who found it.** An independent test of the operator's tools, by a model. Release 0.4 has it too.

**How it showed.** Ana added an item, and a faulty app set its quantity to 999. After a restore the app returned first. `revert` made no edit, listed nothing and exited 0, and the 999 stayed. So it was for a merged text and a set.

**The cause.** The revert chose the fields to replay by the cells of the selected ops. An op that returns before the one that it rests on changes nothing on arrival, so it has none.

**The fix.** The fields that a returned op wrote count too. The replay already knew that such a field is out of turn, so the revert now lists it and fails.

**What is left.** It does not put the value back. That needs the resolver's replay in turn, inside the revert. The known issues say so.

**The test** is `TestDamageThatHasReturnedBeforeTheWorkThatItSpoiledIsListed`.

**Review.** A model reverted 400 stories of plain values and sums on a real node, after a restore with another order of return. None ended wrong in silence. Of the 200 sums, 70 were listed and ended otherwise than without the restore, which is the known issue.

[A script](../../lab/open/operators/revert-leaves-a-merged-value-that-returned-out-of-turn.mjs) shows the value that is listed and not put back.
