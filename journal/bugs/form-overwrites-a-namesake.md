# A form overwrote another record that had taken the id, and nobody was told

**How it showed.** Ana had a form open on a job. The job moved away, and the office created another with its id. She saved a new title, which replaced the second job's with no conflict.

**Cause.** A form looks for the writes that its user has missed only among those made since the record was created.

**Fix.** If a field still has the value that it was created with, and the form showed another, the create counts as unseen. The save is then a conflict with both values, as any other over an unseen write is.
It still goes to the record that has the id now, unless [the SDK can tell which was shown](form-fills-in-a-namesake.md). The Go client has no forms.

**Test.** "a form that showed a copy, and is saved on a namesake, tells its author what has been replaced" in `js/client/test/moves.test.ts`.

**Cost.** An app that passes a record which it never got from the SDK may cause a conflict with the record's creator.

**Review.** Incomplete. If the second job had nothing in the field, the save changed it [with no conflict](form-fills-in-a-namesake.md). Ordinary forms got no needless conflict: we tried a JSON copy across a move and back, and two saves from one `shown`.
