# A rebuild by `dev` brought back the values of an erased field

**How it showed.** `dev` had rebuilt its cluster once. A field was then erased, and a draft changed again. The new cluster's log had the erased phone number, and a later version could restore the field.

**Cause.** A rebuild makes the edits in `drafts.json` again, and the first one had saved them with the value. The new catalog also left out the erasure.

**Fix.** A rebuild takes the erased fields out of the saved edits, and so out of that file. It keeps the erasure, as it keeps a retirement, for as long as the files allow.

**Test.** `internal/ops/cli/testdata/drafts_erased.txtar`. To add it showed that two scripts could choose the same port, which is mended too.

**Cost.** None.

**Review.** The script failed: a draft that restored the field was not refused, since the rebuild quietly left out an erasure that no longer fitted.
It now does that only if a retired version has changed, as the guide says. The values stayed gone either way.
