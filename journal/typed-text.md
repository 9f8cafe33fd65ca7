# Text that is typed and not yet saved

The example app made one edit when a field lost its focus. Until then the text was only in React's state. In Chromium it was lost without a word in four ways: a colleague deleted the inspection, a colleague reassigned it, the page was reloaded with the CPU throttled four times, or the tab was closed. People copy examples, so this would have spread.

## Options

Only the last was built. The others were judged by reasoning.

| Option | Why not |
|---|---|
| Save when the field unmounts | By then the device knows that the record is gone, so the call fails. It does nothing for a reload |
| Save in `beforeunload`, as before | IndexedDB commits later than the page ends, and a killed tab gets no event. The old test sent the event by hand and never reloaded, so it passed |
| Make an edit at each keystroke | The SDK would then handle users, moves and erasure. But "C", "Cl" and "Clo" would each be a status, each would be judged by the rules, and "1," is no number. It suits only `merge: text` |
| Send the text as a `create`, so that the server rejects it and keeps it | It misuses a create, which on a live id is an update |
| **A draft in `localStorage`, written at each keystroke** | Chosen. The write is synchronous |

## The rules

A draft has the text, the values to write, and the record as it was shown. It ends when the SDK has the edit. The page may die between those two, so a draft that is read from the storage is saved only if its field is still as it was shown. If the field has the draft's value, the draft is dropped. Otherwise it is listed.

- **Whose it is.** Each page holds a Web Lock for as long as it lives, and its drafts name that lock. Any other tab of that user waits for it, and saves what is left. So a second tab never saves half a word that is still being typed.
- **If it cannot be saved,** it is listed with its text and the reason, and is not tried again unasked. That covers a deleted record, a move, text that is no number, and a draft of another version.
- **Sign-out** asks first if there are drafts, and then removes them. A tab whose user has been signed out makes no edit of its draft, since that would be the next user's.
- **Erasure.** The SDK does not tell an app whether a record has moved or been erased. So a listed draft whose record has gone asks the server, at each sync and each minute. One of another version asks too, and looks for its field's slot among the catalog's erasures. If either is erased, only the notice stays.
- **A full storage.** The draft stays in memory, the outbox warns, and the browser asks before it leaves. The last stored copy is removed, or the next launch would save the 5 of a 54.

## What went wrong

The first version announced an erasure by throwing, which the app shows as a banner. The tests count any uncaught error as a failure, and a banner does not outlast a reload, so the notice is now the draft's own card.
It also let a tab that had been signed out adopt a draft, and discard it as a former user's. That would have lost the text of the same user's next sign-in in another tab. Reading the code again found that.

It stored only the field being typed as its `shown`, to keep less on the disk. But the SDK knows a second save by a digest of the whole record, so now only a draft that is listed is cut down.

It relied on the SDK's rule for [second saves](second-saves.md) when a draft outlived its save. If a colleague had reworded the added words, the SDK could not tell the draft from a new form, and added them again: "Gasket fitted. Gasket ordered". The test was first weakened, and has its story back.
A mark in the draft that says "being saved" was considered. A browser writes `localStorage` to the disk later than IndexedDB, so a power cut can lose the mark and keep the edit. Comparing the field needs no mark. Its cost is that a draft is listed, and not merged, if the tablet has already heard of a colleague's change to that field.

Each draft had its own lock, which was released just after the draft was removed. Nothing orders a lock with another process's view of `localStorage`, so a second tab might have saved text that had been taken back. Twenty rounds in Chromium did not show it. The lock for a page removes the question, with less code.

## What is left

The Expo example stores its open form in the same way. It has no users, and [at first dropped the stored copy as soon as the record went](bugs/expo-example-drops-its-draft.md). Its tests bundle it, and do not run its screens. The tutorial takes its text from `prompt()`, which no sync can close, and has no field.
