# An older SDK app's paste made a needless copy, which lacked a newer version's values

**Who found it.** An independent test of the fix to [pastes](paste-wipes-work-that-reached-a-cut-entry.md), by a model. That fix caused it, and no release had it.

**How it showed.** Ana cut a part in an old app. Bo's change to its serial number arrived, which her version does not have. She pasted the part. It had no serial number, and the original stayed removed, with two conflicts. Release 0.4 and the Go client moved it, with his number.

**Cause.** The SDK made a copy whenever work had reached the entry since the cut, even if the pasted values would replace none of it.

**Fix.** Values that equal the removed entry's restore it, as in Go.

**Test.** "A paste takes along the work that only a newer version shows", in [put-back.test.ts](../../js/client/test/put-back.test.ts).

**Cost.** A few bytes of the core, within its guard.

**Review.** Another model pasted a whole entry, and one that left fields out, after a colleague had changed a shown field, a sum, a hidden field or a nested list. His work stayed or had a conflict every time, and the SDK and the Go client agreed.
