# Tracing four seeds

Four histories broke the resolver's laws in ways that might have been silent wrong answers. None of them was. But a judge's known mistake had hidden a real loss in two others.

| Seed | What happened | Outcome |
|---|---|---|
| Any schema 1356 | A wrong lens showed 20 items as 8 boxes on a stale copy, and Bo typed 6. The true figure was 1, so the difference would take it below zero. The 6 stands, as documented, and a conflict holds the 20. That is the whole gap of 76 | The judge was wrong, and now knows the rule |
| Lifecycle 8200879 | Bo's postcode returns from a restore. In its turn it loses to Cy's zone, and a conflict holds it. Cy's next edit puts back the zone of that postcode. The judge looks only at her last claim, which his value would satisfy | The judge is wrong, and is unchanged. A test requires the conflict |
| Packed arrays 8300792 | Ana moves an item out and back. Bo's move returns from a restore, and he may have read hers, so his counts as later. Without a restore, that order has no conflict either | The judge lacks that guess, and is unchanged. A test plays both cases |
| Packed arrays 8300370 | Bo's stray lands and replaces his later claim on the same value. Cy's older stray then wins, where it should give way. Bo has a conflict that holds his value | The wrong side won, but nobody was untold. It is [fixed](#more-seeds) |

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

## More seeds

**Packed arrays 8300370 was the server's fault.** A stray that lands replaced its author's claim on the field, and strays do not give way to each other's claims. So nothing was left for the next stray to give way to.
The author's earlier claim now stays beside the new one, if a stray that still waits for the item is older than it. To keep it always would give her two conflicts for one later loss.
On 3,000 new histories the old and the new resolver had the same counts of every kind of conflict, and failed the same seeds.

**In the others the judge was wrong.**

| Seed | What happened | The judge now |
|---|---|---|
| Any schema 9311254 | A split has been rolled back. Cy, whose app still has it, writes a part of another field, which a later merge has tied to this one. Ed has missed that claim, so his write is cut, as [the specification](../spec/server.md) says. His untouched piece keeps Di's value, and she is told of the two that she loses | Follows the lenses to find which fields are tied. It had taken any two that were ever joined to something for tied, and no others |
| Any schema 9311496 | Ana replaces a piece that Bo wrote. She had read his edit, and her screen showed his value beside her own pending change. The server cuts her write, and the judge took it for whole | Lets a piece show through if the write may have been cut, and the record shows that it was |
| Eight of those 3,000 histories of arrays, such as packed 12101150 | A removal returns from a restore, and its item has moved. It stays a stray, as specified, and lands when the item comes back. The judge had made it at once in the other record, and excused the item's staying | Requires the stray's conflict, and makes the removal when it lands |

The old and the new judge of any schema both pass 3,000 new histories, and the new one still catches each planted bug. The new judge of arrays fails only 12100414 of the 3,000, for a needless conflict about a list.
