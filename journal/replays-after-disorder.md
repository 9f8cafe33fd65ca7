# Replaying the writes that follow one which returned out of turn

## The problem

A write that returns after a later one is replayed in turn, and the field takes the replay's value. Its book does not take the replay's claims. The next write may be in turn itself, and is then decided by a book in the order of arrival.
That [dropped a conflict over two figures](bugs/restore-drops-the-conflict-over-two-typed-figures.md), [wiped an item of a wrapped list](bugs/restore-lets-an-old-app-wipe-an-item-of-a-wrapped-list.md), and [left a removal under a wrong lens uncorrected](bugs/restore-and-amendment-bring-back-a-removed-member.md).

## What was tried

| Option | What came of it |
|---|---|
| Take the claims from the replay | Not built. A follower derives the book from each logged step alone, with no history, and must get the leader's. The claims would have to be logged |
| Mend each rule, such as the search for the last figure | Not built. It needs a special case in three places, and the book of a wrapped field has nothing to go by |
| Replay when the claims' order of arrival differs from their order in turn | A write that gives way leaves no claim, so a third change under a wrong lens stayed uncorrected |
| The same for every kind of field | It changed the merge of a text in seed 60258 of the lifecycle, whose history then broke a law. Texts and sets had shown no such bug, and need only the value |
| Mark the disorder in the book, and replay only sums, wrapped fields and amended ones | Chosen |

The mark stands among the book's removals, as that of a figure does, so no format changes. In a sum or a wrapped field only each writer's first write after it is replayed. A device's long backlog therefore reads the history once.
If the replay cannot be whole and sure, the write stands as it arrived, so the new path adds no conflict that is a guess.

## Why the law missed these

The law that a lost history returns as it was played one version, kept the catalog across the restore, only added to its sum, and never cleared a field. It also allowed a conflict to vanish. The new tests in `model/resolve/restored_order_test.go` play their histories in every order, and compare every version.

**Review.** Another model played the twin stories, and 548 stories of sums, texts from formulas and wrapped fields on three nodes that changed between releases 0.4 and 0.5 while the devices returned. No node failed, and no more stories differed than on release 0.4 alone. One story of a wrapped field ended with null for an empty array, which was not traced.
