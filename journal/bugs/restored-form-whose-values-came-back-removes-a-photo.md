# A restored form removed a photo in silence, if its values had come back

**Found by** a review of the fixes to forms.

**How it showed.** Ana's app stored a form whose notes said Gate. Bo added a photo that her version cannot show, and changed the notes. After her relaunch he changed them back. The restored form removed the item, and nobody was told.

**Cause.** A copy that differed from the launch's first reading was taken to be newer than that.

**Fix.** That holds only if it differs in a field which nobody had changed since the record was made, or has a newer entry of a list, or the values of one of the launch's saves. Any other copy [has no date](../dating-a-form.md). Both clients do so. By reasoning, a restored form that happens to equal another form's save in the new launch is still taken for that form.

**Test.** [dating-forms.test.js](../../lab/bugs/dating-forms.test.js), and [hidden_values_test.go](../../client/hidden_values_test.go) for the Go client.

**Cost.** More deep copies have no date, and so have a conflict when they destroy a colleague's hidden value.
