# The SDK's form of a job that its user had raised could not be saved once that had moved

**Who found it.** An independent test of the clients and connectors, by a model.

**How it showed.** A form was opened on a job before its create had synced. The job was handed to another crew, and the save failed as `record_missing`. Release 0.4 has this too.

**Cause.** A departed record is put back on show for a save, but not if its last view had a pending create, even one that had since been applied.

**Fix.** Only a create that is listed as rejected stops that. The save still names the create, so the server rejects it if that was not applied. We first asked the create's layer whether it was applied, but that is not told if the verdict and the record come together.

**Test.** The last test of [departed-forms.test.ts](../../js/client/test/departed-forms.test.ts).

**Cost.** If the rejected create has been dismissed, the save is rejected by the server and listed, in place of failing at once.
