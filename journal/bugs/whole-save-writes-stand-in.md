# Saving a whole record wrote 0 over a value that the app could not show

**How it showed.** A new app wrote "2 to 3" hours. An old app, whose required number then shows 0, saved the record with a new title, and the hours became "0". Copying the items of a list did the same to each.

**Cause.** The SDK wrote an unchanged stand-in zero, so that a required field which has never been set gets a value. It did not check whether the zero stood for something that another version had written.

**Fix.** A zero that hides a write is written only if the app assigns that very field in a draft, or names no other field.

**Test.** "a zero that stands in for a value is written only when the app asks for just that" in `js/client/test/arrays.test.ts`.

**Cost.** None.

**Review.** An array with an untranslated field in one item was saved whole and reordered, from a device and over HTTP, and kept that value. A required field's zero was still written over HTTP, which is [fixed too](http-save-writes-stand-in.md). The test was not run without the fix.
