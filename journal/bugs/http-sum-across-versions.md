# One HTTP writer's two additions, at two versions, counted once

**How it showed.** A back end sent two additions of a kilogram with the same base, one in kilograms and one in grams. 1,000 g became 2,000 g, with no conflict.

**Cause.** A writer was taken to have seen its own earlier write, although the base showed that it had not. In one slot that did no harm, since the merge there compares values.

**Fix.** An HTTP writer's own cell in another slot is a rival, unless the writer's cursor or base accounts for it.

**Test.** `TestAnHTTPWritersAdditionsAtTwoVersionsBothCount` in `model/lens/merging_test.go`.

**Cost.** None.

**Review.** Without the fix, the test fails. In 300 random runs of five additions by one writer, in three units and with old and fresh bases, each counted once and there was no conflict.
