# A form that was restored after a relaunch removed a photo in silence

**Found by** a review of the fixes to forms.

**How it showed.** Ana's app saved a form as JSON. Bo added a photo that her version cannot show. After a relaunch she removed its item, and nobody was told.

**Cause.** The copy equalled the present record, so it claimed the present cursor.

**Fix.** [Such a copy is undated](../dating-a-form.md), and claims no hidden value that is newer than its record. The first version told only Ana if the photo was in a nested item, since the server looked for a guess's owner in the outer item alone.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js), and [hidden_values_test.go](../../client/hidden_values_test.go) for the Go client.

**Cost.** See [the design](../dating-a-form.md#what-it-costs).
