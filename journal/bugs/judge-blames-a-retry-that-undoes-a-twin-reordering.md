# The check of crews called a user untold whose own retry had put two items back

**Who found it.** `make test-upgrade-crews`, on its first run in CI. It failed in the same place from release 0.3 and from release 0.4, so the upgrade has no part in it.

**How it showed.** A plain list has k13 and k14. Di adds k109, in a save that a rule will refuse. She and Ana then each put k14 before k13, unaware of the other, and Ana's arrives first. Di adds k151 between the two, and retries her refused save.
The list is then k13, k14, k151. The judge wanted k151 between k14 and k13, or else a conflict that Di had lost.

**What the product did is right.** A plain list's order is one value, so the retried save undoes the reordering that it had not seen ([the specification](../../spec/arrays.md)). That reordering was Ana's, since Di's own changed nothing.
Ana lost, and both were shown the conflict, whose lost side is the whole list with k151 in its place. Di wrote last, and knew of all her own edits, so P12 owes her no more.

**The cause.** The judge already leaves a placement alone if it rested on a reordering that has been lost. But it does not follow a reordering that has a rival, and the two equal ones were each other's rivals. So neither was ever noted as lost.
The first guess, that a `keep` had reversed the neighbours, was wrong: the story has none.

**The fix** is to the judge. It leaves a placement alone if the reordering that made room for it is undone on the screen, and its author has since been shown a conflict in which she won against that reordering's author.
Without that conflict the story is still a loss, and an item that strays while its neighbours stay is still an error. [`removals.test.ts`](../../lab/checks/ordinary/removals.test.ts) has all three. The failed history now passes, with every other count as before.

**Review.** A second reading, by a model, agreed that the product was right, and planted errors in the real history. With Ana's conflict taken out, the changed judge found nothing, and the old one only its false alarm.
So the undone reordering is now noted as lost, which demands that its author is told, and lets the existing rule excuse the placement. A further reading found that this rule, as for any lost reordering, excuses the place of every item of that list, and not only of the one. That was left, since any of them may rest on the lost order.
