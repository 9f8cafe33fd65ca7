# A form that saves a second value from the same shown record adds its item again

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** In the review of [the fix for a form's second save](forms-second-save-is-dropped.md). Ana's form added a line to an extracted array with no key, and Bo then removed another line. She removed that one too, and saved with the same shown record. She had her line twice, with no conflict.
Before that fix, this save was left out, since the record had that value already. A second save of any other value doubled the line then too, and so could double words in a merged text.

**Cause.** The second save has the same base as the first, so it repeats the first one's addition. The SDK leaves it out only if it repeats the first value exactly.

**Fix.** None yet. We tried leaving out a value that the device already shows whenever the form has saved that field before. That mends this story, and the other tests of forms pass. It does not mend a save of another value, and it lets a second addition to one field be dropped again.
An app that passes the saved values as `shown` for its next save, as the guide says, is not affected.

**Test.** "a form's second save adds its item once, though a colleague has made that change too" in `js/client/test/forms.test.ts` is expected to fail.

**Cost.** None.
