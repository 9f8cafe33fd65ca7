# A form's addition to a set is dropped if the device has just received the same member

**How it showed.** In the promise check's clashes with seed 9964, episode 40, which needs no faults. A form added a tag that a colleague had added since it was opened. The colleague's removal, made unseen, then took it away with no conflict.

**Cause.** `changes` in `js/client/src/edit/ops.ts` wrote nothing if the form's value was the one that the device already showed. It made an exception only for sums. So a word in a text, and an item of a list or of an extracted array, were dropped in the same way.

**Fix.** A form's change is written if the form has missed a colleague's write to that field, and the field or a later form of it merges. The outcome is then what it would have been had the device been offline.
We compared those two for additions, removals and replacements, in sets, lists, texts and extracted arrays and behind a `wrap` and a `split`, with and without the colleague's undo. The values and the numbers of conflicts were the same.
A field that does not merge is still left alone: it has the value that the user wants, and a write would be a conflict between two equal values. The Go client and the HTTP API write whatever they are given, so they did not have the mistake.

**Test.** "a form's addition to a set counts, though the device has just received the same from a colleague" and its four neighbours in `js/client/test/forms.test.ts`.

**Cost.** Such a save sends one more write. In a `list`, or an extracted array with no key, the two equal items both stay, as they do offline.

**Review.** We played 18 stories of saving twice, autosaving and saving unchanged, in sets, lists, texts and extracted arrays and behind a `wrap` and a `split`, with the fix and without it.
An unchanged form writes nothing, and sets, texts and arrays with a key gave the same results as before. But [a form that was saved again doubled its item](form-saved-again-doubles-its-item.md) in the others, which is now fixed.
What still differs follows from the stated cost: two equal additions to a list both stay.
