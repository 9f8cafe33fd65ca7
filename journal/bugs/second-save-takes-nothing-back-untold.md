# A form's second save took nothing back, and said nothing

**Found by** a review of the fixes to forms.

**How it showed.** Ana ticked a box and saved. She unticked it, typed a note, and saved from the same `shown`. The box stayed ticked.

**Cause.** Two forms on one record make the very same calls, and there the box must stay. [The earlier fix](second-save-cannot-take-a-value-back.md) spoke up only if the save had nothing else to write.

**Fix.** No rule can give both the right value, so the SDK makes the other changes, and lists the doubtful part as a rejected edit that `retry` writes. To refuse the save would leave a second form with no way to save. In Go each read gives a map of its own, so two forms never share one, and the call is refused.

**Test.** [open-forms.test.js](../../lab/bugs/open-forms.test.js) and the Go client's [hidden_values_test.go](../../client/hidden_values_test.go).

**Cost.** An app with two whole forms open on one record gets a rejected edit that it does not need.
