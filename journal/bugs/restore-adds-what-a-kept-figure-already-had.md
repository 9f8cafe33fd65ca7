# A restore added to a kept figure what its typist had already counted

**Found by** the law of a record's life, on seeds 9702185 and 9702859, once its judge had [a stricter rule](../tracing-five-seeds.md#six-more).

**How it showed.** Cy added 1,000 to a stock of 50. Ana read 1,050, and typed 1,060 offline. A restore lost Cy's addition, so her figure arrived to a doubt, and she kept it. Cy then returned, and the stock was 2,060 with no conflict.

**Cause.** A returning addition [gives way to a keep](restore-adds-an-earlier-increment-to-a-figure-that-was-kept.md) whose author had seen it. But she kept her figure on the restored copy, which lacked the addition. Only the edit in which she typed it had seen that.

**Fix.** The book also notes the op that typed a kept figure, and an addition gives way to either.
After two restores, her cursor may be from a lost history that had the addition only through its backup, and nothing says whether it did. The addition then counts, and the kept figure is the lost side of a conflict.

**A wrong step.** We first noted both ops under one mark, and looked for the typist among each writer's last figures. A writer's later op hides her earlier ones in both places, so nothing changed.

**Test.** `TestAKeptFigureOverrulesALostAdditionThatItsTypistHadSeen` and `TestTracedHistoriesHoldToTheLaws` in `model/resolve`.

**Cost.** A keep of a doubt looks through the sum's figures.

**Review.** An independent test, by a model, gave 150 jobs at a time random work on sums, texts and sets that follow formulas, on a real node, and then restored it. With no keeps none of 450 jobs changed, where release 0.4 changed 69 in silence. With random keeps one of 600 changed in silence, where 0.4 changed 80: [a kept recount gains an increment](restore-adds-a-counted-increment-to-a-recount-that-was-kept.md). Six more changed with a conflict, and 46 were left out because an edit of theirs was still listed as held or rejected. Those were not traced.
