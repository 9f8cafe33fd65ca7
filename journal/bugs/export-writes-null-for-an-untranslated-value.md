# An export passed off 0 as a depth that it could not translate

**Found by** an independent test of the documented limits.

**How it showed.** A page of records marked the field, and the export did not.

**Cause.** The export dropped each page's `untranslated`.

**Fix.** Each line has it, and the command says how many do.

**Test.** `TestAnExportMarksWhatItCouldNotTranslate` in `internal/edge/api`, which failed without the fix.

**Cost.** None.
