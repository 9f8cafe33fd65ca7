# A live sum lagged behind `list`, and was taken for a wrong one

**Symptom.** "Live sums and joins follow random history 1" failed once on a busy machine, with the counts 309/260/289 where `list` gave 314/242/290.
It was listed as a wrong answer of `aggregate`.

**Wrong guess.** We first looked for an index or a cached document that had gone stale, by reading and by running the history six at a time on three cores. Neither showed anything.

**How it was found.** The history is seeded, so we printed its counts in each round. 314/242/290 is right for round 19, and 309/260/289 is exactly what
the old tablet has before the other's edit of 600 ops reaches it. So one side had missed a whole commit, which no fault of a single record explains.
We then printed the listener's last value beside a fresh `aggregate` after every commit. An idle machine gave the very figures of the failure:

    round 19, old tablet: listener 309/260/289, aggregate 314/242/290, the indexer is behind

**Cause.** `aggregate` and `list` agreed. The failing comparison was the next one, with the listener of `watchAggregate`. While a large batch is being indexed, listeners wait,
so that the screen does not. The test knew that, and made an edit on each tablet to call them. But it awaited both edits before it compared, and in round 19
the large edit is still on its way to the old tablet. If it arrived during that wait, the listener was rightly behind.

**Change.** The test was wrong. It now compares in the same task as the edit, which also proves that an edit shows before it is saved. It ends with a large
edit and no edit after it, and waits for every listener to catch up by itself. The guide now says that a listener may hear of a large batch later than `list`.
