# The check of upgrades expected both releases to answer a new request alike

**Who found it.** CI, on `b8a5b860`, whose parent had passed. Seed 2 of [the busy clusters](../../lab/upgrade/seeds.test.mjs) ended with `cy119 erased: expected nothing, got true`. The run's folders were not available.

**The cause.** The check repeats each request that had no answer at the kill, on release 0.1 and on the upgraded copy. One was the create of a visit below a job that had been erased.
Both releases reject that, and reserve the visit's id. Today's also lists the id among the erasures, and release 0.1 does so only if the job had moved. The product was right.

**How we know.** This was the fifth failure of this check that came from its own judge, and each had been mended alone. A run takes a minute for each seed and catches about six requests, so rare pairs of a request and a state take weeks to show.
So we changed a copy of it to stop one node with 72 unsent requests, a third of them to a space that their record had left. That gave this very message in 14 of 24 seeds, always for such a create.
With that allowed, 90 more seeds showed two further differences, which CI would have met in time:

| Difference | Seeds | Verdict |
|---|---|---|
| Release 0.1 listed the id of such a visit, and the upgraded copy did not | 3 | In one, the id was reserved but not listed, which is harmless. In another it was [a real leak](late-child-keeps-its-values-after-an-upgrade-from-01.md). The third was not kept |
| A sum was one higher after the upgrade | 1 | Release 0.1 rejected a late edit to a moved job as `record_missing`, and today's follows the job and applies it |

**The fix** is to the test, and goes by the verdicts that the two releases gave. The listing of a child is not compared if both rejected its create as `record_erased`. An edit that release 0.1 could not follow, and that the copy applied, is added to the expected sum, which stays exact.
Any other pair of verdicts is compared as before. Every run now also sends such a create, as it already did the move of a held record.

Of 45 further seeds, one failed the check that a refused move has a held edit. That was made after all the repeats, of which a later one can delete or erase the record; the seed's requests were not kept, so that cause is inferred. The check is now made at the refusal.

**What failed.** The first mend allowed only a listing that release 0.1 lacked. It would have failed again, the other way round.

**Review.** A second reading, by a model, found the judge looser than that of release 0.4 in three ways. It no longer checked that a held edit outlasts the repeats. That check is back, for each record that no repeated request deletes or erases.
It does not compare the listing of a child that never existed, and it accepts a late edit that release 0.1 rejected and today's applies. Those two are the differences between the releases that made it fail, and they stay.
