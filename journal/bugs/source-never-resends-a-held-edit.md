# A transaction that was held and then refused was never sent again

**Found by** a check, by a model, of what the project's own documents admitted.

**How it showed.** A good row's cancellation never arrived, since another row of its transaction was held and later refused.

**The cause.** A hold counted as an acceptance, and the feed brings only what is applied.

**The fix.** While an edit is held, the source reads the space's rejections every 5 s. A refusal is undone in the shadows, and each row is tried alone.

**The test** is `TestTheRowsOfAHeldEditThatIsRefusedAreSentAgain`.

**The cost.** That read, while anything is held.
