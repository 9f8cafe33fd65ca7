# A second save from one `shown` is judged before it is written

## The problem

`update(shown, values)` writes what differs from `shown`. A form that saves twice from one `shown` makes the very calls that two forms would.
Release 0.3 dealt with that inside its three writers, with seven memos that a relaunch lost. Seven bugs came of it, two of them silent losses.
The Go client had another rule, which knew a form only by the address of its map.

We measured it with [a law](../lab/bugs/law-of-saves.test.js): a form goes on, saves again or is restored, among other people's edits, and no word may be lost or doubled.
On release 0.3, 17 of its first 50 stories break it in the SDK, and 29 in the Go client. Now none of 1,000 other stories does in either, with seeds from 40001.

## The rule

[The guide](../docs/reference/sdk.md#saving-a-form-again) has its table. One file in each language chooses a base for each field, and the writers never hear of an earlier save.

| Option | Why it lost |
|---|---|
| A stored form object with an identity | Every bug was in an app that would not use it, since passing the saved values already works. It would also hold values that erasure, sign-out and upgrades must reach |
| The same `shown` always means the same form | A second form would undo the first in silence |
| Refuse every second save | It breaks two forms on one record, and an app that dies before it has stored its saved values |
| Ids that are derived from content | A corrected row is still doubled |
| In Go, go on refusing what the SDK lists | That was tolerable while each `Get` gave another map. A stored note makes equal copies one form, so two forms would have been refused |

The rule at first made a keystroke from the first `shown` six times dearer on a record with 500 entries. Its base had become a copy, which fits a document whose list is another array, so each entry was compared and built again.
A list that is the very array of what the form passed is now left alone, and frozen values are shared. These are milliseconds of CPU for each of 200 keystrokes, on busy cores:

| The form saves from | Release 0.3 | The rule at first | Now |
|---|---|---|---|
| Its first `shown` | 3.5 to 3.6 | 19 to 20 | 5.7 to 6.2 |
| Its saved values | 18 to 20 | 13 | 3.2 to 3.5 |
| A deep copy of its first `shown` | 33 to 35 | 22 | 15 to 16 |

To keep the array in the saved document gained nothing by itself, since the copy is matched with the present document first. The test of identity took 20 ms to 8, and sharing gave the rest.
What remains is comparing the list twice with the present one, which is made anew after each write, and reading the notes.

## What a note holds

A note lives in its edit, so it is stored, shared between tabs and rejected with that.

| Option | |
|---|---|
| Digests of `shown` and of each field afterwards | The first version. The present record had to stand in for the earlier save, so a colleague's entry in the same list was listed for removal |
| The saved values, as differences from `shown` | It is exact, and simplest. But release 0.3 would not know to erase them if an app were put back to it, so it needs a new format of the store, which 0.3 would refuse |
| **Digests of the form's value too, and of up to 32 changed items** | Chosen. The later call nearly always has those items, so the earlier value can be put together and checked against its digest |
| A bucket of its own, which outlasts the history | It needs a limit too, and cannot help a store of 0.3. So the fallback below would still be needed |

The format of neither store has changed. Release 0.3 ignores the new members, and we read what it writes as having no notes.
If an app is put back to the SDK of 0.3, an erasure there leaves the digests until the history is trimmed, or until the next erasure under 0.4.

## When the note is missing

A record lists its writers. So a field that differs from `shown` counts as saved before if a writer whose notes are missing may have changed it.
For a plain field that writer must have written last. For one that merges, it need only have written the record or an entry, since a colleague's later write hides who added what.
If a list has only gained entries, only their writers count. None of this applies to a copy that this launch has made, or to values that a noted save has left.

Its cost is a needless listed edit, or a refusal, for a form that is restored, has no noted save, and meets a colleague's change to a field that merges, in a record that its device had written too.
We weighed listing nothing there. That is quieter, but a form that takes back its own item would then leave it in silence.

The SDK knows its last 1,000 writers, and marks each one's first edit, since notes are lost oldest first. The Go client stores a writer when it forgets a form's edit.
So it cannot know a writer whose edits release 0.3 had already dropped. A form that was last saved before those, 4 MiB of edits ago, is taken for a new one.

## What we got wrong

- **We first dropped all notes at an erasure.** That made the whole launch's writer unknown, with its later edits, and seed 1328 listed an edit for a form that followed the guide. An erasure now leaves a note's record and paths.
- **We thought that the needless conflict of a value that is removed, put back and removed came from the last removal.** It came from the retry. A listed edit has a writer of its own, so it had not seen the first removal. It now names the edit beside which it was listed.
- **A matching digest is not enough to call a save a repeat.** The record may have returned to the values that were shown, and a new form may set the same value again. The earlier change must still stand.
- **A note for the first `shown` is not enough.** A form may go on from its saved values, and then be restored with its first. So notes are followed from one save to the next.
- **We first read notes only for fields that had changed.** A save that a rule holds changes nothing on show, so a restored form repeated it, and both would be applied once the rule was mended. Held notes now count, unless an erasure has blanked them or release 0.3 made the save. Such a repeat is like entering the work again.
- **We refused only plain arrays that a second save would replace.** A map of plain values shows as written too, so nothing was listed, and the server kept both members. An old test of the Go client caught that. The SDK had the same bug.
- **A note outlived the undoing of its save.** Ana saved 9 over 10, and Bo restocked to 10. She opened a new form, he took one, and her own 9 was dropped in silence as a repeat. Notes from before the launch last found the record at those values no longer count.
  That cannot be known after a relaunch. So a sum that already has the form's figure is a repeat only if the device wrote it last. Otherwise its difference is added, and the figure is listed.
- **A text that merges shows as it was written,** so the rest of its difference from the record seemed to be nothing, while the server kept both saves' words. To refuse it, as for a map, would have broken two forms that type in one text. It is listed as a write with no base. A save that only types on is made from the earlier one.
- **To forget a save whose part was only listed** made each later save of a second form list it again. It is now remembered, unless the later save would double an item whose removal was never retried.
