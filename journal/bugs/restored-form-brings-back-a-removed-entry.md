# A restored form brought back an entry that a colleague had removed

**Found by** an independent test of the fixes.

**How it showed.** Ana's form added an entry with its own id, and Bo removed it. After a relaunch she saved the form again. The entry was back, with no conflict. In Go such a save also undid Bo's change to the entry in silence.

**Cause.** The form's base lacks the entry, so its ops had the present cursor.

**Fix.** Both clients say that they have not seen a colleague's work on such an entry, unless the form is known to be newer.

**Test.** [restored-forms.test.js](../../lab/bugs/restored-forms.test.js) and [resaves_test.go](../../client/resaves_test.go) fail without the fix.

**Cost.** A copy with no date has a conflict if it adds a removed entry's id on purpose.
