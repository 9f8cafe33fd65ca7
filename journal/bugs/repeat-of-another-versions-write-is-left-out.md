# A value that repeats another version's pending write is left out

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In a review of [the Go client's unchanged values](go-writes-unchanged-values.md). Ana's old app changed an address to "Oak, York", in an edit that was to be rejected. Still offline, she upgraded the app, and saved the street "Oak" with new notes.
That edit was applied, but the street stayed "Elm". Both clients do this. She is told of the rejection, and that edit keeps the address, but nothing says that her second edit lacks the street. That breaks P1, since the guide says that an unchanged value is written if its field has a pending edit.

**Cause.** A device looks for a pending write only in the field's own slot. The old app's write is in another, and reaches the field through a lens.

**Fix.** None yet. We made both clients count any pending write that sets the field through a lens, and both tests then passed. But in the SDK that lost a change in silence, with no rejection at all.
An old app wrote the hours "a day or two", the upgraded app read them as null and saved the whole record, and the text was wiped. That is worse, so the change was not kept. A fix must also tell whether the value stands for more than its version shows, as the Go client's `SentBack` does. The SDK has no such check.

**Test.** `TestAValueThatRepeatsAnotherVersionsPendingWriteIsWritten` in `client/known_test.go`, and `lab/bugs/repeated-value-is-left-out.test.js`. Both are expected failures.

**Cost.** None.
