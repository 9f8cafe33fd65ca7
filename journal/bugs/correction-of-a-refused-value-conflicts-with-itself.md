# The correction of a refused value had a conflict with itself

**Found by** an independent test of the later fixes.

**How it showed.** Offline and alone, Ana saved a phone number that lacked a digit and a depth that was too large, and corrected each. Rules refused the first saves. Each correction had a conflict whose lost side was null.

**Cause.** [A new doubt](one-value-keeps-a-rejected-edit.md) covered any value that kept a word, or half the figure, of a rejected one.

**Fix.** After a rule's refusal, a value is not doubted if it takes something back, or if the field was empty.

**Test.** `TestATextOnTopOfARefusedOneIsInDoubtUnlessItCorrectsThat` in `model/resolve/refused_test.go`.
