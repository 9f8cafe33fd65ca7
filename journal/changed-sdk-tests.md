# The SDK's tests whose expectations changed

The tests of `js/client/test` that use real nodes are part of the safety net. They run in `js/next/test` on the second core, unchanged but for these.
Those in `composed-conflicts`, `convergence`, `roaming`, `shapes`, `shared`, `tunnel` and `access` needed no change. `package` has a lower limit on size.

## How a test gets a rejection

Over 200 cases needed some edit to be rejected, and got that by writing to a record which a colleague had deleted. Such a write is now applied out of sight.
They now call `doom`, which deletes a record that never existed. Where a test restored the deleted record before a retry, it creates the missing one.

## Changed by the design

| File | Test | Before | Now | Why |
|---|---|---|---|---|
| races, nodes, users | A write that comes after a delete | It was rejected, and `rejected` said so | It is applied out of sight, and only the conflict remains | A write to a deleted record is applied |
| races | `work` on a child | It had the child's values | It names the child | A conflict holds only its own record's values |
| races, arrays | A form's text, or a whole, over a colleague's change | It showed merged at once | It shows merged after the verdict | A merge of text or parts may wait |
| covered | "a part that she saw" | No conflict, since the merge was on show | A conflict, since it was not | The same |
| covered | The lost side of a whole | "Elm, Hull", as written | "Oak, Hull": the part that clashed, with the others as they are | A side is what would bring it back |
| covered | Members of a `json` value | They merged over a rejected edit | The value is replaced, with a conflict | Anything with no `merge` setting is one change |
| merging | A whole over a pending edit to another field | The parts depended on that edit | They do not | A write has its own base |
| races | Bases | Those of no use were left out | All are sent | The leader cuts each write by its base |
| races | An HTTP write with no base, over a sum | Two conflicts | Three | The figure that was added to is a claim too |
| nodes | One edit that overwrites two fields | A conflict for each | One with both `fields` | A conflict is between two ops |
| nodes | An insertion beside a rejected entry | The log left out the op that placed it | It has the op | The log has edits as they were written |
| edits | The value on show, assigned over a pending write | It was written again | Nothing is written | A save writes only what differs from what was shown |
| corrections | An addition over a rejected subtraction | An assignment had no conflict | The test calls `increment` | The base of an assignment is checked |
| forms | A figure that is typed over a rejected one | No conflict | A conflict offers it | The same |
| moves | A pending figure whose lens is amended | It replaced the sum | Its difference is added, and a conflict offers it | The same |
| retries | A retry after its author's later write | No conflict | She is told that her later value lost | A retry keeps its cursors |
| retries | `keep` of a rejected write | It applied the edit | Removed | A rejection opens no conflict |
| doubts, covered | A change to an item whose addition was rejected | It brought the item along. An admin's replay then doubled it, with a conflict | It waits as a conflict, and is made when the item arrives | A rejected op has no effect |
| doubts, arrays | An item that keeps its label and changes all else | A doubt | It is sure, so the tests change the label too | A tick and a remark are most of a checklist item |
| arrays | Keeping the lost side of a guess | It brought the earlier item back | The sides are `omitted` | A guess has no values |
| arrays | Moving an item that has values which the app cannot show | The call failed | It moves with them | A move names the item |
| arrays, items | A late change, removal or second move of an item that has moved | It followed the item, and showed there | It does not show, and `keep("lost")` makes it there | No record notes where an item went |
| arrays, items, covered, keeping | A late change to a removed item | It brought the item back | The removal stands, and the change is the lost side | A change to a removed item stays out of sight |
| items | Keeping a change that lost to a change with a move | The item moved back | It stays where it is, with the change | The move and the change are two ops |
| items | A move of an item that has been away and back | A conflict | None | The item is where its mover saw it |
| items | `keep`, when another item has taken the id | It threw | It reaches the right item | Items have hidden ids |
| items | Keeping the winner after the loser has been kept | It threw on the device | `conflict_closed` | `keep` settles for everybody |
| arrays | A mover, in a clash over an item that she left alone | She lost too | She is no side of it | Each item has its own claims |
| arrays | The lost text of a merged field | As written | The merged text, with her words | A side is what would bring it back |
| covered | Two additions with one `id`, while one is pending | They showed as one | They show as two until the verdict, so she has seen his | A device finds no twins |
| covered | A delete over a record that a colleague has deleted and restored | One conflict | Two | His restore is an op that she had not seen |
| forms | A list that two people add to | Two fields that were saved alike got one order | Each has its own order | Entries are placed among those that were shown |
| expiry | A write to an expired record | `record_deleted` | `record_missing` | An expired id leaves no trace |
| expiry | An old copy of a device repeats its edits | `writer_forgotten` | They are acknowledged again, and change nothing | Writers' receipts do not expire yet |
| corrections, operations, files | Edits that a restore has lost | They waited for `resend()`, and old conflicts stayed | They return unasked, and old conflicts go. One test restores with `--set-aside` | So says the design |
| operations | A pending sum across a restore | It showed as a difference | Removed, since it shows as typed until the verdict | The device cannot be sure that the copy lacks it |
| operations | An order that brings its customer back | The log had a `restore` op | It has the edit as written | The return is an effect |
| moves | An edit whose records have parted | `partly_applied` | `parted`, and a retry sends each op | An edit is atomic |
| moves | A job that arrives before it has left | The old copy showed | The new one does | A device shows the newest copy |
| moves | A conflict whose record has gone to a space that is not followed | It could be kept | It goes with the record. Two cases are removed | A record carries everything about itself |
| moves, covered, erasure | About 30 tests of namesakes, and about the parts of one edit | | Removed. One new test finds `id_taken` | An id belongs to one address for ever |

## Gains

Six tests that were marked as expected to fail now pass: two in `forms` about a form that is saved twice, two in `covered` about what lies below a delete, and two in `moves` about retries.

## Bugs that they found in the server

All of these are fixed.

- A write with no base overwrote a sum with no conflict.
- A new item that the leader took for a twin overwrote, with no conflict, a field that a colleague had cleared.
- Keeping a stray added its item although that was only removed in another record, so it could be there twice.
- Two creates of one id did not share the equal values of a plain array that a later version extracts.
- An edit was rejected because it gave a position to an entry that had been erased.
- A device that followed an empty space could miss its first changes, so `synced()` never resolved. It hung about one test in a thousand, under load. The gateway took a bare head for the change after position 0.
- An old app's new order was hidden if its customer, an entity that cascades, had been deleted.

## Tests of mechanisms

These used a scripted server, or the inside of release 0.1.

- `chains` is gone, with merging. `lens` and `lens-agreement` are replaced by `stories` and `item-vectors`, and `wire` by one for the new bytes.
- `restores` was about gaps, namesakes and items that were brought along. A short one and `arrivals` replace it, and the scripted half of `erasure`.
- `sync` has lost its tests of gaps and marks, and `consistency` those of withheld copies. The tests of a full storage are now in `full`.
- `recipes` no longer has its last round, in which every version writes offline during a rollback.
- The conformance program for browsers and Hermes, in `engines`, has not been ported.

## A second reading

A model that wrote neither the core nor these changes read each row against the design's list of what users see change. It played the doubtful ones on real nodes.

Most rows follow from the design, and keep the work. By three, a user is not told or cannot have her work back. Each is a known issue, with a test in [`untold.test.ts`](../js/client/test/untold.test.ts).

- **A conflict goes with its record to a space that is not followed.** A loser who is offline until after the move never sees it. Two cases were removed here, and the design's list does not name this change.
- **`keep` settles for everybody.** So a winner who keeps his own side before the loser syncs hides the loss from her. The design chose that, but it also says that a winner cannot hide a conflict from the loser.
- **The sides of a guess are `omitted`,** so keeping the lost side no longer brings the earlier item back.

Three rows add conflicts of an author with herself, over retries and typed figures. They lose nothing, and are a third of [the needless conflicts in ordinary use](ordinary-use.md).
Two removals are lost coverage, and no change of design: the last round of `recipes`, and the conformance program for browsers and Hermes.
