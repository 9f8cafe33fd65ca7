# A Go form counted a sum twice after it had added an item with no id

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** A form added a step with no id, went on from the record that `Save` returned, and added to a sum. Restored with its first record, it added to the sum again. A form that did just as the guide says also had edits listed that nobody had made. Release 0.4 does not have this.

**Cause.** `Save` had begun to give new entries their ids in the record that it returns. The save's note still had the digest of the values without them, so the next save did not seem to go on from it.

**Fix.** One function makes the next Base, and the note has the digest of that.

**Test.** `TestAFormThatGoesOnWithTheIDOfItsNewEntryRepeatsNothingOnceRestored` in [resaves_test.go](../../client/resaves_test.go).

**Cost.** None.
