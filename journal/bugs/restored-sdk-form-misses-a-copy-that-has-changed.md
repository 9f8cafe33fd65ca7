# A restored SDK form wrote to an entry that it had copied, once the copy had changed

**Who found it.** Two independent tests of [the earlier fixes](restored-sdk-form-writes-to-its-template.md), by models. Release 0.4 has it too.

**How it showed.** A form copied a step that had once been moved between templates. The office then removed the copy, changed it, or saved it again with its parent. After a relaunch, to tick the step ticked the template's.

**Cause.** An entry that has moved may have been in the form's record. The only evidence against that was an equal entry which this device had put in the list.

**Fix.** An edit that copies entries says so in its note, with the ids of each original and its copy. A restored form asks the notes. They hold no values, so an erasure leaves them.

**Options.** To ask who created the copy does not help once it has changed. To derive the copy's id from the original's needs no memory, but a second copy would be rejected if the first had since been erased, or had gone to another space.

**Test.** "it spares a moved original" in [copied-entries.test.ts](../../js/client/test/copied-entries.test.ts).

**Cost.** Two ids for each copy, in the device's history.

**What is open.** Release 0.4 did not note its copies, so a form that it saved goes by an equal copy, as before: `lab/open/native/restored-sdk-form-writes-to-an-entry-that-it-had-copied.mjs`. Nothing on the device can tell.
The note also goes when the history is trimmed. We played four such stories, with a tick or a removal after the copy had been removed or saved again. In three the save was refused as one that may repeat a forgotten save, and in none did the template change.
