# A change that is made between two amendments goes to another item

**How it showed.** In a review of [the fix that caused it](two-amendments-send-a-change-to-another-item.md). Two lenses in a row converted the lengths of pipes that have no key, and both were wrong. The first was amended, and a new app then painted the pipe of 10,000 mm red.
Once the second had been amended, the pipe of 1,000 mm was red instead, with no conflict. It took no race. With the amendments in the other order, the change stayed on its pipe.

**Cause.** It has not been traced. The test passes with `model/lens/amended.go` and `route.go` as they were before that fix. The fold now tries the lenses as they stood before each amendment, and it may choose the wrong state when the base partly fits several.

**Fix.** None yet. It was found too late for an attempt. To undo that fix would bring back its own bug, which is as bad.

**Test.** `TestAChangeBetweenAmendmentsStaysOnItsItem` in `model/lens/known_test.go` is expected to fail.

**Cost.** None.
