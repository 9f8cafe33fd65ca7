# Tracing four seeds

Four histories broke the resolver's laws in ways that might have been silent wrong answers. None of them was. But a judge's known mistake had hidden a real loss in two others.

| Seed | What happened | Outcome |
|---|---|---|
| Any schema 1356 | A wrong lens showed 20 items as 8 boxes on a stale copy, and Bo typed 6. The true figure was 1, so the difference would take it below zero. The 6 stands, as documented, and a conflict holds the 20. That is the whole gap of 76 | The judge was wrong, and now knows the rule |
| Lifecycle 8200879 | Bo's postcode returns from a restore. In its turn it loses to Cy's zone, and a conflict holds it. Cy's next edit puts back the zone of that postcode. The judge looks only at her last claim, which his value would satisfy | The judge is wrong, and is unchanged. A test requires the conflict |
| Packed arrays 8300792 | Ana moves an item out and back. Bo's move returns from a restore, and he may have read hers, so his counts as later. Without a restore, that order has no conflict either | The judge lacks that guess, and is unchanged. A test plays both cases |
| Packed arrays 8300370 | Bo's stray lands and replaces his later claim on the same value. Cy's older stray then wins, where it should give way. Bo has a conflict that holds his value | The wrong side wins, but nobody is untold. It has a marked test |

For 8300792 we tried dropping the guess, so that the move became a stray. The seed and the package's other tests passed. We kept the guess: without it, a move that really did follow one whose verdict was never heard would become a needless stray.

## The loss that the judge had hidden

The judge of any schema always added a difference, so it failed about 4 seeds in 1,000, and those had been put down to its own mistake.
It now lets a figure stand only where the rule does, and only if a conflict says so or the rule needs none. Two of the five listed seeds still failed, as did 1 of 900 new ones.

A wrong lens shows 14 items as 4 boxes, and somebody types 1, which is right. The figure stood by a plain write, which made it 12 items. No conflict held the other two, and often there was none at all.
Such a figure now leaves the finer units as they are. Release 0.3 has the same rule, and sums that it has already decided are not corrected.

A figure that is not the right one, and stands because of an overdraft, still replaces the remainder. It always has a conflict, but that may offer the former figure only in the typist's units.

## The judge of moves

"Let the move of a removed item outrank no other, in the judge of arrays" is right about ranks. But it sent a returning move from a branch that required a conflict to one that only allowed it.
That branch had never required that the mover of a removed item be told. It does now. We planted a bug by which a late mover is not told: the former judge passed 100 seeds and all the listed ones, and the new one fails four of the listed.
