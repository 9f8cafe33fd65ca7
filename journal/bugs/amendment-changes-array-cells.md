# An amendment could change which cells a write to an array leaves

**How it showed.** Found by reading, and confirmed by a test: `amend` accepted an `add` inside an array in place of a `convert` of the whole array that uses `was`, and the reverse.

**Cause.** The two have one fingerprint, but only a write behind the first is tracked. Applying an edit must give the same cells under any later catalog, or a device that is catching up keeps other cells than the server.

**Fix.** An amendment may not change which lenses over items have memories.

**Test.** `TestAnAmendmentCannotChangeHowAnArrayIsStored` in `model/schema/migration/identity_test.go`.

**Cost.** Such a change needs a new version.
