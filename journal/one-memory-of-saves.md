# One memory of a form's saves

## The problem

[The rule for second saves](second-saves.md) had two memories. Each edit has a note of digests, and each launch also kept a list of saves by their `shown` object, with a flag for failure.
The list came first, never heard of an undo or a retry, and knew all of a save's values, where the save might have written only a few. Independent tests found five bugs between the two, and two more in taking a second form's item for a repeat.

## The rule

Only the notes, and what has become of their edits, say which saves count. A launch keeps beside them only which object made a note, and the values behind its digests. In the SDK that object also keeps its own notes, in case the stored ones go.

1. The earlier saves are those from equal values and those that went on from them, through rejected ones too, until one returns to those values.
2. One that stands or is held counts while the record has its change.
3. A form's own save also counts after somebody has changed the field, since the form must not undo that. It does not if this device has put the field back, or if it may rest on a save that had no effect.
4. What is left out as a repeat is listed as `maybe_repeated`, unless that very form is known to have saved it.

## Options

| Option | |
|---|---|
| Note only the fields that a save has written, as was proposed | It mends a whole field. But a save of `[a, b]` after a rejected `[a]` writes the list, and only `b` of it |
| Let a save count only if a colleague has written since it was applied | It is simpler, but one unrelated addition by a colleague then hides a rejected item again |
| Treat an object that two reads have returned just as a copy | Nearly every real app has such objects, since a query returns them. Their forms would bring back an item that a colleague has removed |
| Fail a save that has only a repeat, as release 0.4 did for a sum | We built this first. Ten tests showed its price: a restored form could not save unchanged values once it had added anything |
| **List the repeat, even with no edit beside it** | Chosen, for sums too, so that there is one rule |

[The earlier entry](equal-forms.md#equal-items) declined to list equal items, because an app that retries all that is listed would double them. That remains so. But the guide has always told apps to retry `maybe_repeated` only for a second form, and the alternative is a silent loss.

## What we got wrong

- **We thought that the SDK's notes were in order, and complete.** Its history is in the order of decisions. And an applied edit whose record has left is in the queue, but not on show, where the notes had been read from. The second memory had hidden both.
- **We first kept the saved values by the object alone.** A test that opens the database again with the same object then passed for the same launch.

## What it costs

The code did not shrink. The second memory's rules have gone, but finding repeated items is new in both clients. The SDK grew by about 0.9 KB gzipped, and its size guard rose from 129,300 to 130,300 bytes.
A form that saves from an older `shown` reads the notes at each save, as before. Over 1,000 offline keystrokes from the first `shown`, on a busy machine, release 0.4 took about 9 ms of CPU for each. Our first version took 16, and it takes 4 now that each edit's notes are read once. From the saved values, both take about 2.

**Review.** An independent test, by a model, played random twins of one form, of which one kept its first `shown`, beside a colleague, on release 0.4 and on this rule.
It found two silent repeats that were new: [a sum that a save had brought back](bugs/form-repeats-a-save-that-cancelled-a-colleagues.md), and [saves whose notes had gone](bugs/open-form-forgets-its-saves-with-their-notes.md). Both are mended.
Sixty forms that release 0.4 had saved, with 49 edits pending, ended with the same records when they were restored on this SDK as on that one.
A form that saves from an older `shown` which a query gave has more listed now: `maybe_repeated` came in 50 of 60 stories, against 23, and comes again with each save.

## Changed tests

The law of saves and five stories of [second-saves](../lab/bugs/second-saves.test.js) now dismiss what is listed as `maybe_repeated`, since they play one form. The stories assert how many such edits there are, and every other story that there are none.
[equal-forms](../lab/bugs/equal-forms.test.js) expects a listed edit where it expected a refusal. What the record must hold is as before in all of them.
