# A form's second save removes a photo that it cannot show, and nobody is told

**Found by** an independent test of the last fixes to forms.

**How it showed.** The form went on from its saved values, and the photo synced before the app had read the record again. Release 0.2 does the same.

**Cause.** By the code, `findShown` takes the present document's cursor, and not that of the earlier save.

**Fix.** A form is now [as old as the first document or save that it equals](../dating-a-form.md), whatever order they were remembered in.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js), and [hidden_values_test.go](../../client/hidden_values_test.go) for the Go client.

**Cost.** See [the design](../dating-a-form.md#what-it-costs).
