# A conflict in a large text had neither side's text

**How it showed.** Bo moved a word and added 40 KB to some notes, and Ana, offline, removed that word. Both were told of a conflict, but it had no values, so neither could be kept.

**Cause.** Both values of a clash that is merged at once are new copies. They were left out if a small write had not paid for them.

**Fix.** Such a merge is left to the fold, as it already was for arrays with ids. Its conflict holds the small write as it was made, and a chain of them shares one copy of the text. No clash omits a value now.

**Test.** `TestClashesHaveBothSidesAndAreBoundedByTheirEdits` in `model/lens/merging_test.go`. It replaces a test that demanded the omission, and bounds the bytes of 100 such edits where that bounded one.

**Cost.** Such a clash starts a chain, which lasts until somebody who has seen it writes the field. Its conflict stores the large text once.

**Review.** With the merge no longer deferred, the test fails. It allows each edit the 1,000 bytes that the old one did, besides one copy of the text. We tried nothing more.
