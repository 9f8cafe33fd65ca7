# Writes to a text of JSON and to its items have a needless conflict

**Found by** a longer run of random histories.

**How it showed.** On seed 199 every value is right, but there is one conflict.

**Cause.** A write was merged item by item only if its base was not the present text. A colleague's changes had put the text back as it was, so the write replaced it as one value, and ended her unseen claim on that.

**Fix.** A write that meets such a claim is merged item by item too.

**Test.** `TestAWriteToATextMergesWithOneThatHasLeftItAsItWas`, in [lenses_test.go](../../model/resolve/array/lenses_test.go).

**Cost.** Its text is then spelled as the lens spells it, like that of any merged write.
