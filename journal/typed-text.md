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

A draft has the text, the values to write, and the record as it was shown. It ends when the SDK has the edit. If the page dies between those two, the draft is saved again from the same `shown`, which [repeats nothing](second-saves.md).

- **Whose it is.** The typing tab holds a Web Lock with the draft's name. Any tab of that user waits for the lock, and saves what is left. So a second tab never saves half a word that is still being typed.
- **If it cannot be saved,** it is listed with its text and the reason, and is not tried again unasked. That covers a deleted record, a move, text that is no number, and a draft of another version.
- **Sign-out** asks first if there are drafts, and then removes them. A tab whose user has been signed out makes no edit of its draft, since that would be the next user's.
- **Erasure.** The SDK does not tell an app whether a record has moved or been erased. So a listed draft whose record has gone asks the server, at each sync and each minute. If it is erased, only the notice stays.

## What went wrong

The first version announced an erasure by throwing, which the app shows as a banner. The tests count any uncaught error as a failure, and a banner does not outlast a reload, so the notice is now the draft's own card.
It also let a tab that had been signed out adopt a draft, and discard it as a former user's. That would have lost the text of the same user's next sign-in in another tab. Reading the code again found that.

It stored only the field being typed as its `shown`, to keep less on the disk. But the SDK knows a second save by a digest of the whole record, so now only a draft that is listed is cut down.

## What is left

The test of a draft that outlives its save first had the colleague reword the very words that it had added. The SDK then added them again, even from a whole `shown`: "Gasket fitted. Gasket ordered". That is a fault of [second saves](second-saves.md), and the test now has the colleague change other words.

The erasure of a *field* does not reach a listed draft of that field, since an app cannot hear of it. The draft stays until its user saves it, discards it or signs out.

The Expo example stores its open form in the same way. It has no users, and drops the stored copy as soon as the record goes, leaving the text on the screen with a warning. The tutorial takes its text from `prompt()`, which no sync can close, and has no field.
