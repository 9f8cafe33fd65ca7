# After an amendment, a form could overwrite a colleague with no conflict

**How it showed.** A lens that multiplied by 100 was amended to multiply by 10. A form that was opened later showed 50 mm, and a colleague
then wrote 0.5 cm. The form overwrote that in silence, because the old lens would have read it as 50 mm.

**Cause.** [The fix for a form that is open across an amendment](form-across-an-amendment.md) read every write through the old lenses, for ever.

**Fix.** The device notes its cursors when an amendment or a rollback arrives. The old lenses count only for the writes that it had by then.

**Test.** "a form that was opened after an amendment conflicts with a write that the old lens would read as shown" in
`js/client/test/forms.test.ts`.

**Cost.** One row in a device's store for each amendment or rollback.

**Review.** Without the fix, the test fails. A second reader opened the form before the amendment, and had a colleague write before it and after it. Each was a conflict. A relaunch in between was not tried.
