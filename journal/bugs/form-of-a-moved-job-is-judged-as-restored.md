# A form whose job had moved was judged as a restored one

**Found by** an independent test of the cluster under load, by a model. Release 0.4 has it too.

**How it showed.** A job moved to another of its user's spaces while her form was open, a colleague changed an item, and an unrelated record was erased. The form's only save, which removed that item, was listed as `invalid` and not made.

**Cause.** A form that the SDK has just given its record has no earlier saves. But only the record's present space was asked whether it had given that object, so an older save whose note was blank counted as the form's.

**Fix.** Every space is asked, as it already is to date the form.

**Test.** "a form that was opened in its job's former space has no earlier saves" in `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** None.
