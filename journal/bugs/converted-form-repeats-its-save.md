# A restored form repeated its save after an upgrade

**Found by** an independent test of the SDK, by a model.

**How it showed.** An app renamed a field in a stored form, as its new version demands. The form's next save took from the stock again.

**Cause.** A note knows its form by a digest of all its names and values.

**Fix.** In both clients, another version's notes of the same record count as missing, so the cautious rule for forgotten saves applies.

**Test.** The story "a form that an upgrade has converted repeats nothing" in `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** Such a form can have a needless listed edit, if a colleague has changed a field that merges.
