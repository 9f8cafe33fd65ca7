# A restored SDK form took a colleague's equal entry for its own copy

**Who found it.** An independent test of the fix to [a form that wrote to its template](restored-sdk-form-writes-to-its-template.md), by a model. Release 0.4 does not have it.

**How it showed.** A form showed a step. The office gave that to another job, and a colleague added an equal one in its place. To tick the step in the restored form ticked the colleague's, and to remove it deleted that.

**Cause.** An entry that had moved was taken for the original of a copy if the list had any equal entry that the form did not name.

**Fix.** Only an entry that this device has put in the list can be the form's copy.

**Test.** "it takes no colleague's equal entry" in [copied-entries.test.ts](../../js/client/test/copied-entries.test.ts).

**Cost.** None. The SDK is 14 bytes smaller, since it now shares two pieces of code.

**Review.** A model that had not written this found that the fix has a cost. It goes by who last wrote an entry's parent, and not by who made the entry. So if a program updates the form's copy and repeats its parent, or moves it away and back, the form writes to the original, and in the first case nobody is told. The SDK just before the fix gets the first case right, and release 0.4 does not. Like the bug that was fixed, it takes an original that has moved between records. [A later fix](restored-sdk-form-misses-a-copy-that-has-changed.md) mends that.
