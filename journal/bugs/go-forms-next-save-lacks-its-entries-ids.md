# A Go form's next save wrote to the job that it had copied from

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** A form copied a template's steps, saved, ticked one and saved again. The template's step was ticked. A form that added a step with no id
later ticked a colleague's step in its place.

**Cause.** `Save` built the next record from the values that it was given, which lack the ids that new entries and copies get.

**Fix.** Lowering reports the id of each entry, and the next record has those. We did not take it from the saved view, as was proposed: a restored form has
none, and a value that follows a formula would have changed under an app that keeps its own values. For an app that passes its saved values, an id in a base now
means the list's copy of that entry, if it has one.

**Test.** `TestTheNextSaveFindsTheEntriesThatTheLastOneMade` in `client/save_test.go`.

**Cost.** None.
