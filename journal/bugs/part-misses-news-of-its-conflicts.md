# A device with a part missed news of its conflicts and held edits

**Who found it.** Independent tests of scopes, by models. Release 0.4 has all three bugs.

Such a device is sent whole records and never the log, so it missed whatever only the log says.

| How it showed | Fix |
|---|---|
| The office overwrote Ana's reading, and kept its own side before she synced. She was told that she had lost, and not what | Her notice is given the values of her own op, from the record's history, if she holds the record and none is hidden |
| Her notice of a conflict on a job that had left her stayed open after the office had settled it | A space with scopes keeps an ending for both sides of each conflict that an edit closes with no notice. The part's feed brings that as a closing |
| Her held edit to a job that had left her was applied, and she listed it as rejected until she next asked | The index notes each author's last edit that was applied at a later try, and the feed then has an effect of the new kind `release` |

**Options.** The index could have remembered closings in memory, but it is lost at each restart, and a device would then have to sweep its notices after each download. A device could ask about its held edits at every change to its part, but a hold can last for weeks, and each question sends the whole edit.
The lost values are taken from her op as she wrote it, and not from its cells, since a merged cell may have a colleague's text from a time when she did not hold the record.

**Tests.** `TestALoserWithAPartLearnsWhatSheLostWhileSheHoldsTheRecord`, `TestANoticeEndsWhenItsConflictCloses` and `TestAReleaseHasHeldEditsAskedAbout` in `client`, and [part-news.test.ts](../../js/client/test/part-news.test.ts).

**Cost.** Two small rows for each such closing, which expire with the notices. A node of release 0.4 never reads them, and a client of 0.4 ignores both effects, so nothing waits for a gate.

**What is left.** A repair replaces a record whole, and leaves no ending for the conflicts that it closes.

**Review.** A model that had not written this played a release and a settled conflict on a job that had left, with the SDKs of 0.4 and 0.5 on a real node. Neither new effect brought the job back or stopped a device. That of 0.5 ended its notice, and that of 0.4 kept it. By reading, a conflict that expires leaves no ending either.

[A script](../../lab/open/scopes/notice-stays-after-an-amendment-closes-its-conflict.mjs) shows the notice that stays after a repair.
