# The stories about values that changed

The stories in `spec/vectors/lenses` and the cookbook were written for release 0.1, whose readers merged. They were the first test of the new resolver.
A story was changed only where the new design means to give another answer, and each such change is listed here so that it can be checked.
Those about arrays are in [a list of their own](changed-item-stories.md).

## What a user would see differently

| File and story, as it was named | Before | Now | Why |
|---|---|---|---|
| verdicts: "a late edit is rejected", "a deleted id cannot be created", "a late item is rejected", "an item cannot be restored under a deleted parent", "an item cannot move under a deleted parent", "an op sees an earlier delete". lists: "a position does not excuse a field", "an edit under a deleted grandparent is rejected". The cookbook's write that meets a delete | `record_deleted` | Applied out of sight, with a conflict | A rejection took the rest of the edit with it, and only one side was told. The last of the verdicts now updates its item, since a second delete is no work |
| verdicts: "or deleted again", "an item cannot leave a deleted parent". lists: "an item cannot be moved within a deleted parent" | `record_deleted` | Applied, with no conflict | Nothing is hidden that anybody would miss |
| lists: "a position for a deleted item is dropped" | Dropped | It holds when the item is restored | A deleted record takes writes |
| lists: "a writer is judged by its own links" | No conflict for a version that lacks the link | A conflict | The work is hidden from somebody, whichever version wrote it |
| forks: "writes conflict across the fork" | A conflict | Both parts stay | Each write is cut into parts by any lens that gives them exactly |
| contests: "the side that won before it stays the winner" | One side lost, with a conflict | The parts that had merged stay, with none | A result is logged, so a later migration does not decide it again |
| contests: "to take it back at once leaves the other's", "to take back an addition leaves a colleague's…", "but one that the colleague has added stays" | The member stayed | It goes, and the colleague is told | Both adders have a claim on a shared member. One rule replaces a special case |
| contests: "an addition that races loses no cent…" | 272.50999999999993 | 272.51 | The sum is made in the form that holds it exactly |
| merging: "an addition to a sum that its author saw empty loses nothing of a second clearing" | No conflict | A conflict | The second clearing is a claim, and the addition ends it unseen |
| merging: "an addition is not joined to one that a later write stands for" | 36 after the amendment | 39 | An amendment decides the history again, so each addition counts in the new units |
| merging: "it cannot merge, puts the old value back, and is a conflict" | An unchanged part undid a colleague's | Nothing is written | A device writes only what differs |
| pruning: "a cell that this lens ignores is there for the next" | After the amendment, the field showed an older write | It keeps its value | A part that comes out as it was runs no further lens |
| recut: "one that does not goes to the rest, if the parts had matched" | The whole text went to the last part | The unchanged part stays | A text is cut where the record's parts are |

## Changes that the design did not foresee

These deserve the closest look.

| File and story | Before | Now | Why |
|---|---|---|---|
| recut: "in a race with a write to a part" | An untranslated field offered both racing writes | It offers the last, and the two have a conflict | A cell has one offer. The other write is the conflict's lost side, so it can still be had |
| contests: "a create of a record that exists does not move it", "a second create pins the record again" | Applied | `id_taken` | Release 0.1's server refused these too. Its story player skipped that check, and the new one runs the real steps |

## The same behaviour, told differently

| Stories | Change | Why |
|---|---|---|
| All groups | `bases: true` is gone | A device always sends bases |
| conflicts: "a whole conflicts with each unseen part", "a part conflicts with an unseen whole…", "a conflict is translated for each reader". merging: "a part whose neighbour has been pruned…" | The racing write has another value | It repeated a part that its author had on show. With a base that is no change, and the story would test nothing |
| convert: "a write to the field itself replaces it". enum: "writing the same value again…". contests: "it does not reach the empty field…" | The write comes from the HTTP API | A device does not write a value that is on show |
| contests: "one who takes it back unawares…", "also after a write by somebody who has seen both" | Two conflicts are one, with two fields | All that one op loses to another is one conflict |
| disputes: "each such write conflicts…", "so it does through a lens", "one that has seen everything…" | Removed, with every `is disputed` line | No write is marked as disputed. `doubts.yaml` has the cases for which the mark was used |
| 16 with a `keeps` line: 10 in contests, 3 in recut, 2 in merging and 1 in pruning | Other cells survive | A merge logs its result, which may be of another slot or of the whole field. A delete is a cell too. What these stories read is unchanged, unless it is listed above |

The design's model had broken five further stories of release 0.1. Those pass unchanged.

## A second reading

A model that wrote neither the core nor these changes read each row against the design's list of what users see change. It did not play the old stories again.

Every row follows from the design, or gives a user more than before. In the two that the design did not foresee, the work is kept as a conflict's lost side or as a rejection.
"It cannot merge, puts the old value back" now writes nothing, which is right, since its author changed nothing.

One change is missing from the tables. `doubts.yaml` expects that **a delete of an entity is skipped, and nobody is told,** if it had not seen a cascading reference. The design says that a doubt is never silent. It is a known issue, with a test in [`untold.test.ts`](../js/client/test/untold.test.ts).
