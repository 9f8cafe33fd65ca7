# A form that is saved again from a fresh copy adds its item a second time

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** Ana's form adds a line to an extracted array with no key, and Bo writes a field that her version lacks. She saves the form again, and passes a new copy of the record that it had first shown. She has the line twice, with no conflict.

**Cause.** The record cannot tell whether the line that it shows came from this form or from a colleague, since Bo's cell has taken the place of Ana's.

**Fix.** None yet. [The SDK was made to remember](form-saved-again-doubles-its-item.md) the objects from which it has saved, and a copy is not one of them. To leave out every addition that shows already [dropped real ones](forms-addition-is-dropped.md).
An app avoids it by using the saved values as `shown` for its next save, as the guide says.

**Test.** "it adds its item once from a fresh copy of what it showed too" in `js/client/test/forms.test.ts`, which is expected to fail.

**Cost.** None.
