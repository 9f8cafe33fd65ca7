# Two forms that show equal values

## The problem

[The rule for second saves](second-saves.md) takes equal copies of a record for one form. So if two forms each took 1 from 10, the second wrote nothing, and nobody was told. Release 0.3 gave 8 and a conflict.
The device cannot know which was meant, since a restored form makes the same calls. So it must ask.

## Sums

| Option | |
|---|---|
| Make the change again, and list the figure | It gives 0.3's 8. But each idle save of a restored form would take 1 more until somebody answered |
| Refuse every such save | A restored form could never save its other fields |
| **Leave the change out, and list it** | Chosen. Nothing counts twice unasked. As elsewhere in the rule, a call that has nothing else to make fails |

Only the last was built. It covers a sum in a list's entry too. The listed edit has a code of its own, `maybe_repeated`, because its meaning is the reverse of the others': an app retries those for one form, and this one for two.

One object is one form, and stays quiet. But the SDK returns the same frozen object for every read of an unchanged record, so two components that each call `get` have one object without knowing it.
Such an object proves one form only if `get` has returned it once, and its collection has not been queried. The Go client returns another map each time.

**The cost.** A form that goes on from its saved values pays nothing. One that has changed a sum and keeps saving from a new copy of its first values, or from a shared object, has an edit listed for each save.
We weighed listing only the first. A third form's withdrawal would then be dropped in silence. The retry has an old base, so it opens a conflict, as the second form did in 0.3.

**A wrong guess.** We first took any object that this launch had not returned for the app's own. Seed 47 of [the law](../lab/bugs/law-of-saves.test.js) opened the database again while two forms held one object from before, and lost a withdrawal. Any frozen object of unknown origin now counts as shared.

## Equal items

Two forms that add an equal item with no id still add it once, and the known issues say so. To list the repeat would list an edit for every restored form that had added anything.
An app that retries all that is listed, as the law's does, would then double its items, which is the bug that the rule was made to end. To refuse would stop each such form for good.
Unlike a withdrawal, the item that each user typed is on show afterwards.

With no note, a form's new item could also be taken for a colleague's equal one. The save is now refused if a colleague wrote the array last, or made one of the list's new entries.

## Saves that left no trace

| The earlier save | Now |
|---|---|
| It is held, and an erasure has blanked its note | The note still has its paths. A copy that would add an item there, or change a sum or a merging text, is refused |
| It is held, and release 0.3 made it | The same, by the records and slots that its ops write |
| Its writer is beyond the last 1,000, or Go's release 0.3 had trimmed it | The device knows that it has forgotten some writers. A changed field then counts as saved before wherever a repeat would count twice |

We had feared that the refusal would keep a user from a field for as long as the hold lasts. It does not, since the object that a read returns is known to be a new form's.

## Tests

[equal-forms](../lab/bugs/equal-forms.test.js), [held-saves](../lab/bugs/held-saves.test.js), which was marked as expected to fail, and the tests of lost notes in [the SDK](../js/client/test/lost-notes.test.ts) and [Go](../client/resaves_test.go).
Each story of the law now ends with two or three equal forms that take from one sum. Before this change, that broke the law in 23 of 40 stories of the two clients. Release 0.3 counted them all.

The law then held in 400 stories in each client, with seeds from 40001 and 50001. `make ordinary` with seed 91002 and 3,000 saves gave the same counts before and after: 481 conflicts, of which one was needless.

One test has changed. In [second-saves](../lab/bugs/second-saves.test.js), a restored form that repeats its items and a sum had to succeed. It must now fail, and succeed without the sum. What the record must hold is as before.
