# What was suspected

The review of `343d60c`, and the work on [its bugs](bugs/README.md), left suspicions that nobody had reproduced.
This page says what became of each.

## Sums and amendments

- **A rebuild by `dev` brings back erased values.** [It did](bugs/dev-rebuild-brings-back-erased-field.md), for a field. After a record has been erased, `dev` refuses to rebuild.
- **A rule for version 1 passes "DONE", which version 2 shows as "done".** It does, and the verdict is the rule's own: it names version 1's values, and passed "DONE" before the migration too. To judge the lower-case form as well cannot be right
  in general, since behind the same lens it would refuse or hold every create by "Ana" under `after.owner == auth.sub`. A story in `spec/vectors/rules.yaml` has both cases, and [the guide](../docs/rules.md) now says when to publish rules again.
- **A check can be made to compile for long.** We timed 20 shapes of expression at 5 KB and 20 KB, and the time grew in proportion to the size. The slowest took 1.6 s for 20 KB, which is the most that an expression may have, so a file takes about 5 s at most.
  The checks of one subject run in turn, and need a token that an admin has given.
- **A lost quorum, or another admin's entry, leaves a publish that cannot be finished.** Not since [the fix](bugs/interrupted-publish-cannot-resume.md) for a kill at that point. The mark is in the catalog, so it does not matter why a run stopped.
- **Synced additions lengthen a chain, and its quota does not refuse them.** They do, if each version has a remainder that another cannot see: 200 additions by two such versions in turn left 200 cells, as [the limits](../docs/reference/limits.md) say.
  Both figures were right. We left it, since the alternative is to reject an ordinary edit.
- **Law 9 fails for the histories of a sum with seeds 7266 and 11075.** In both, the sum is beyond 2^53 in the author's units, so its author saw a stand-in, and wrote on top of a pending edit. The difference was added to the true figure, as a sum must.
  The law excuses that only for a write that is not on top. We left it as strict as it is, since no test plays those seeds.
- **The Go client cannot open a bundle that lacks a rolled-back version.** The fix is in `Catalog.Bundle`, which makes the bundles of both clients.
- **The gateway counts rolled-back versions when it compares levels, and does not count rules.** The first is right, since a device still runs those lenses on what the version's apps write. Neither can matter yet: there is one level, and a catalog refuses a lens or a rule of any other.

## Text, sets and conflicts

- A text merge could take a new "not" for a moved one. [That was a bug](bugs/moved-word-drops-not.md), and so it was for two words together.
- A text merge could misplace or miscount repeated words. It does not: the two tests of repeated words in `model/threeway/text_test.go` make 40,000 merges, and each is right or is a conflict.
- Two versions that take turns could fill a record's quota. Ten years of ordinary turns leave under 1,000 cells, but [a chain that nobody ends](bugs/endless-chain.md) does fill it.
- An array that is untranslated for another reason, such as an expression of a later level, could be wiped by a write. Both writers refuse by the flag, whatever set it: see `TestNoItemIsWrittenWhileItsArrayIsUntranslated` and its twin in TypeScript.
- The Go client could still wipe such an array, keep an amendment from its items, or reset fields in a create. It has no code of its own for these: it calls `lens.ResolveIn` and the fold, on which the tests and vectors of those three fixes run.
- To save an array with one more item also writes each item that has a pending edit, and is rejected if a colleague has deleted that item. That is as [documented](../docs/sdk.md): the pending edit is rejected for the same reason, both are kept, and a draft writes only the new item.
- Each change to an array with many merged writes cost a device over 100 ms. [A device now remembers the fold of a chain](bugs/merge-limit-items.md), and we have fixed [the cost of a long edit](bugs/writes-to-a-long-chain.md).
- A device could withhold a moved record for a minute, and show its new children without it. It still withholds one until it has synced, as [documented](../docs/moves.md), but [no longer waits for its other spaces](bugs/moved-record-with-queued-edit.md). We read this, and did not run it.
- The change stream gave the year 1 as the `deviceTime` of an HTTP edit. [That was a bug](bugs/change-made-in-year-one.md).

## Arrays

- A doubt whose context is too large: [a bug](bugs/doubt-after-long-history.md).
- Keeping a doubt's lost side: [a bug](bugs/keeping-a-doubt-undoes-other-edits.md).
- Tracked cells after a rejected edit carried its change in, [as other writes did](bugs/rejected-change-comes-along.md).
- Whether anything bounds the cells of an array with no ids. After 200 random writes, a list kept 18 cells if only old apps wrote, and one once a new app had. A converted array is bounded only by the record's quota, [with no way out](bugs/converted-array-cannot-shrink.md).

## The cluster

- Two survivors could both give away the votes of destroyed nodes. [That was a bug](bugs/two-survivors-decree.md).
- A second process could disturb the store of the first. [That was a bug](bugs/second-process-disturbs-the-store.md).
- A follower that applies slowly could keep its log for ever. [That was a bug](bugs/slow-follower-keeps-its-log.md).
- Slow downloads could leave no memory for a large edit. [That was a bug](bugs/slow-downloads-starve-large-edits.md).
- A panic in a stream between nodes could stop a node. [That was a bug](bugs/panic-in-a-peer-stream.md).
- A dialled link did not check whom it had reached. [That was fixed](bugs/replaced-node-comes-back.md), and `TestANodeThatAnswersAtAnothersAddressIsOnlyAGuestThere` shows it.
- A newer map with fewer groups could make a node panic. [That was fixed](bugs/old-copy-from-before-a-recovery.md): the node stops and says why, in `TestADiskWithASplitThatARecoveryGaveUpStopsOnlyItsOwnNode`.
- Downloads could collapse behind a slow disk, as they did behind a busy link. [The same fix](bugs/downloads-collapse-on-a-busy-link.md) covers both, by reading: it asks only whether the line of pulls is moving.

## Moves, held edits and erasure

These were bugs:

- [A repeated erasure of a record that has been in one space twice](bugs/erasure-ends-early-in-a-circle.md), [a slow copy of a shard](bugs/copy-keeps-erased-values.md), [a file that is offered late](bugs/erasure-misses-a-file-offered-late.md),
  [a file that nothing has named](bugs/late-edit-erases-an-unnamed-file.md), [bytes that a dead node leaves](bugs/erased-bytes-outlive-a-dead-node.md), [a very large rejected edit](bugs/large-edit-keeps-an-erased-child.md),
  [an op that only places an erased item](bugs/erased-item-empties-a-placing-edit.md), and [very many folders](bugs/erasure-of-many-folders-crawls.md).
- [A held edit that meets a delete](bugs/held-edit-meets-delete-in-silence.md), [one that waits for a create](bugs/held-edit-waits-after-its-create.md), [one that meets its device's later write](bugs/held-write-undoes-an-older-version.md),
  [a text's base on the way back](bugs/write-loses-its-base-on-the-way-back.md), [`restore` and cascading references](bugs/restore-ignores-cascading-references.md), and [marks that stop a move](bugs/retries-make-a-record-unmovable.md).
- [A cargo that is read before its catalog](bugs/cargo-read-before-its-catalog.md), [a record that moves unjudged](bugs/returning-record-moves-unjudged.md), [a forged ticket](bugs/forged-ticket-voids-a-retry.md), and
  [late edits that name very many files](bugs/erased-hashes-block-downloads.md).

These were not:

- **An expired item's id stays behind when its parent moves.** A stale create or change is rejected and kept, in either space. Only an author who has seen the parent arrive can use the id again, as one who had seen the expiry could before.
  `TestAnExpiredItemDoesNotComeBackAfterItsParentHasMoved` shows that.
- **A child that only a far too large edit creates under an erased record** loses its values in that edit, but its id is not reserved. No client can make such an edit, and a later change to that id is to a record that never had a parent. (By reading.)

[The reviews' leftovers](review.md#what-the-reviews-left-unfixed) were read again, and not run, except where a test is named:

- **An applied edit stays queued for a space that is stored but not followed.** The Go client drops it. The SDK keeps it so that the stored copy goes on showing it, but does not count it as pending (`isPending` and `ledger.ts` go by its verdict).
- **A feed that waits for memory keeps its pull after a Leave.** It still does, until the subject has room. A subject's pulls take memory in order, so the others would wait for that room in any case.
- **A read of conflicts holds the tail's in memory, and a page never ends within an edit.** The read is charged for the tail as it opens it, and stops when its subject's memory is spent. An edit has at most 4,096 ops.
- **A busy space may keep a download from ending.** A download now fixes its goal: see `TestADownloadEndsThoughTheWholeSpaceChangesBetweenItsAnswers`.
- The cost of rebuilding a backlog, a read that waits 0.4 s, and the two about where leaders are placed concern only speed. The other two say themselves that they have been dealt with.

## Devices

- **Leave to skip a gap outlives its connection.** A bug: [gap-skipped-for-another-run](bugs/gap-skipped-for-another-run.md).
- **A signed-out tab's edit is sent by another user.** A bug: [signed-out-edit-sent-by-another-tab](bugs/signed-out-edit-sent-by-another-tab.md).
- **An edit on top of one that a restore lost follows `[0, 0]`.** Not now: an edit that is set aside is not followed, as "an edit does not follow one that a restore has lost" in `js/client/test/sync.test.ts` shows.
- **Bringing back a record takes other users' rejected edits.** A bug: [bringing-back-takes-anothers-edits](bugs/bringing-back-takes-anothers-edits.md).
- **A move has no time limit.** A bug: [move-waits-for-a-frozen-node](bugs/move-waits-for-a-frozen-node.md).
- **A file that is rebuilt during a commit lacks edits.** A bug: [rebuilt-file-lacks-edits-in-memory](bugs/rebuilt-file-lacks-edits-in-memory.md).
- **`reconnect()` drops nothing in a second tab.** A bug: [reconnect-in-second-tab](bugs/reconnect-in-second-tab.md). A takeover counts in its own tab before it is committed, so a full quota does not stop it.
- **The status is `synced` during a download.** A bug: [synced-during-a-download](bugs/synced-during-a-download.md).
- **Pieces of a page outlive a download.** A bug: [pieces-outlive-a-download](bugs/pieces-outlive-a-download.md).
- **With forty spaces a device never goes brief.** By reading, not a bug. [The shortest connection](../docs/reference/limits.md#the-shortest-connection) grows by 50 bytes for each space, and so then has room for a part of 1 KiB.
- **A lone node on an older disk is not noticed.** For a space that the device has left, a bug: [left-space-has-no-cursor](bugs/left-space-has-no-cursor.md). A trimmed log has nothing to compare a cursor with, and a new device has nothing to compare a cluster with. The promises leave out a lone node's disk, and [the operator is told](../docs/cluster.md) to begin a new epoch.
- **A device did not report one conflict that the history has.** Not reproduced. `client/roaming_test.go` and `js/client/test/roaming.test.ts` compare each device's conflicts with the server's, on a split field, with moves, trimming and links that keep dropping. In some 90 runs none was missing. They found [conflicts that were listed twice](bugs/moved-conflict-listed-again.md). They do not put a device back to a backup, as the first run did.
- **Devices on bad links did not drain.** Not reproduced: in the same runs every device drained while its link went on dropping. [A backlog with many moves](bugs/backlog-and-moves-stall-a-device.md) could stall a device for minutes, and may have been the cause.
- **Wrong reads of merged fields on devices.** The same tests found a cause: [addition-shown-twice-after-return](bugs/addition-shown-twice-after-return.md).
- **A conflict is missing under `fleet faults --moves`.** One run of seed 7302 had seven. Five were the checker's, which took a cursor among the writes that came along with a record to have seen nothing. That is mended.
  The other two were one event, whose history is lost. A random search over a postcode and its parts found the same report wherever the conflict was a chained one. The checker was wrong each time: see [the changes to tests](test-changes.md).
- **A device shows a moved record's array otherwise than the checker expects.** That history is lost too, but further runs had such reads. They were bugs: [moved-record-shows-a-rejected-item](bugs/moved-record-shows-a-rejected-item.md),
  [shown-edit-vanishes-at-a-move](bugs/shown-edit-vanishes-at-a-move.md) and [edit-that-partly-left-is-shown-twice](bugs/edit-that-partly-left-is-shown-twice.md).
- **An edit to a withheld record may reach a namesake of another record that it writes.** A bug: [edit-to-withheld-record-reaches-a-namesake](bugs/edit-to-withheld-record-reaches-a-namesake.md).
- **Such an edit may still miss its record if `seen` is 0.** Not tried. That needs the withheld record to be the first thing in its space's log, and the server then ignores the cursor, as it must after a restore.
- **A pending edit may still show on a namesake** until its verdict. It does [if that one has moved in](bugs/pending-edit-shows-on-a-namesake-that-moved-in.md), and may if a download told of the departure, or if the edit is a retry. Not tried: [the fix](bugs/pending-edit-shows-on-a-namesake.md) goes by departures in the log.
- **A record shows without the device's edit after two moves and a download.** A bug: [download-forgets-moved-record](bugs/download-forgets-moved-record.md).

## HTTP, feeds, backups and hostile input

- **Pings are not charged.** A bug: [empty-frames-are-free](bugs/empty-frames-are-free.md).
- **One subject can hold all eight places for forwarding.** A bug: [one-subject-holds-up-left-moves](bugs/one-subject-holds-up-left-moves.md).
- **Dry runs, and references in chains 64 deep, are priced too low.** Both were: [chains-and-samples-cost-too-little](bugs/chains-and-samples-cost-too-little.md).
- **The read of lost cursors is not metered.** It is paid for in advance, at 250 µs a cursor. A thousand cursors took from 74 to 516 µs each on a busy machine, the most in a log of large edits.
- **A long upload or download outlives its token.** A bug: [file-outlives-its-token](bugs/file-outlives-its-token.md).
- **A forwarded create that then clears its reference plants a record in the new space.** It does, and that is the edit following its record: to refuse it would lose an
  honest note that was taken off a job offline. The same writer was refused when it attached the note to one of the new space's records, or used one of that space's ids.
- **A writer can have a moved child counted as erased.** A bug: [writer-erases-a-moved-child](bugs/writer-erases-a-moved-child.md).
- **`migrate review` lists nothing for an amended formula.** A bug: [review-misses-formulas](bugs/review-misses-formulas.md).
- **A backup takes `Content-Length` for a file's size.** It no longer does: [backup-cannot-be-restored](bugs/backup-cannot-be-restored.md).
- **A backup can miss a move at a position below a lost one.** A bug: [backup-misses-a-move-below-a-lost-position](bugs/backup-misses-a-move-below-a-lost-position.md).
- **A feed forgets, across a failover, where its copy was last whole.** It does not: that is a position in the log, and travels in the cursor. With the leader stopped
  during a gap, the cursor kept it, and a later erasure removed the rows that it should.
- **A move to a space that once erased the same file makes no row for it.** A bug: [backup-misses-a-file-between-spaces](bugs/backup-misses-a-file-between-spaces.md).
- **Two backups into one directory share their partial files.** A bug: [two-backups-spoil-each-other](bugs/two-backups-spoil-each-other.md).
- **Paged histories differ from whole ones.** Two bugs: [history-repeats-what-a-record-brought](bugs/history-repeats-what-a-record-brought.md) and
  [paged-history-forgets-an-earlier-stay](bugs/paged-history-forgets-an-earlier-stay.md).

## What the checkers excused

The review listed twelve things that a checker let pass, C1 to C12.

| | The excuse | Now |
|---|---|---|
| C1 | The second audit did not compare the merged fields of a ticket with a rejection | It compares them |
| C2, C8 | The reference allowed any conflict on a crowded record, and did not look for a value that a conflict omits | Both are removed |
| C4 | The second audit allowed a missing file if its device was ever put back to an old copy | The file must have been added after that copy was taken, and never confirmed. Only that device then had it |
| C5 | It did not check the feed of a trimmed log | The feed must match what is left of the log, and have each applied edit once |
| C5 | It took a device's word that an edit in a trimmed log was applied | That stays, since it asks for more: each such edit must be in the final records, and now in the feed |
| C5 | One write on top of a rejected one excused every quiet overwrite on its ticket | Such a write excuses only the value that the rejected write's author saw |
| C5 | It skipped the reads and the rejected edits of a device that had been put back | Both are checked. The device may lack only the edits that it made after the copy was taken |
| C5 | A ticket that is sometimes deleted could be absent from any read | It needs a delete that no read has shown to be undone |
| C7 | The second audit trusted what a client said that it had seen | It goes by the value that the app displayed, now without exception |
| C9 | No stall failed a run | A shard with a healthy quorum that gives no verdict for 30 s fails the fault suite and the second audit |
| C3 | The reference took the server's merges of text and of arrays | It has its own merge of arrays with ids, and cuts words itself. A merged text or a rebased value must be within bounds: what must stay, what must go, in what order, and when a clash is due or is not. Five bugs planted in `model/threeway` all passed its tests before, and all fail them now. It still takes from the server the guess at which item with no id is which, and how an amendment carries an item's change |
| C6 | The checker of moves skipped a device's read while an edit was on its way | It checks those reads. In one run it had skipped 5,405, and now skips 20. One with over six edits that the device made to records that it did not have is still skipped, since it may show any of them. Only the Go client can make those |
| C6 | It let a device withhold a record that had arrived | The device must have had another copy or an edit, and must show the record after any sync. Until then it may withhold it, since [it cannot know which of its edits the record holds](one-copy.md#what-a-device-cannot-know) |
| C7 | The history checker trusted an edit's `seen` | It may not be beyond the cursor of the device's next read, whose records are checked. That is exact while the device is offline. An edit's list of the edits that were on show is still its own word, but each read must show those edits |
| C9 | The p99 of P17 was printed, and not judged | `make bench-contain` fails over 250 ms, so it fails on an overloaded machine, which is a known failure. The second audit's attacks keep their limit of 10 s, since they run side by side, and time the victim in the attacker's process |
| C10 | With several workers, folding could stand still until the last must have finished | A debt that does not move for three minutes fails the run, with any number of workers |
| C10 | A scenario's set-up may take as long as its timeout | That stays. P13 promises progress and no rate, and a download that never ends still fails the run |
| C11 | The second audit's search for erased values saw only plain bytes | It unpacks whatever is compressed, at any offset and depth, as the Go tests do. A probe has a value that the old search did not see. The promise check's search is still of plain bytes, since to unpack takes minutes for its files |
| C11 | The third audit allows `record_missing` for an expired item whose parent has moved | That stays. The edit must still be rejected, and both codes are true of the space that answers |
| C12 | Some things had never run under faults | The fault suite now has zones and five replicas. The promise check restores a backup that was taken under faults, and fills a device's storage. **Still never run under faults:** nodes that fail during a restore; S3; IndexedDB and tabs while nodes fail; and the TypeScript SDK when its device loses power, where it is only killed |

## Following the guides

- Random edits by three devices on most of the cookbook's recipes gave the same records whether the late ones were applied at once, held, rejected and retried, sent after an upgrade, or sent after a move there and back. The exceptions were reported as conflicts, or are bugs: [a wrong retry](bugs/retry-on-started-field.md), [a child that comes back](bugs/move-revives-hidden-child.md) and [a needless rejection](bugs/returned-record-forbids-child.md).
- With the recipe for two fields that become child rows, two bindings can be given the same `side`. An old app's next write to the arrow then drops one of them, with no conflict. That recipe's `up` does not read `was.bindings`, so this is what its lens says.
- To clear a field that is unwrapped from child rows deletes the first row, so the writer then reads the second row's value, and not null. Nothing else is lost.
- An HTTP update that sends back a whole record writes every field in `set`, even one that equals its `base`, and so can replace a more detailed value of another version. The guide says that `set` names only the fields to change.

## Erasure and access

- **A held edit is applied after its subject's tokens are revoked.** It is, and should be. The server accepted the edit while the token was good, and only a broken rule has delayed it. A revocation takes back tokens, and no edit: those that were applied at once stay too.
  The usual reason for one is a lost tablet, whose owner's work must not go with it. To stop a subject's held edits, mend the rule so that it refuses them, by `auth.sub`. They are then kept as rejected edits.
- **The key of an erased entity survives as its id.** It does, as every erased id does: the id is what lets a device drop its copy, and the server turn away a late edit. An entity's id is its key, so [the page on erasure](../docs/reference/erasure.md#a-record) now says that its advice on ids is for keys too.
- **A late photo for an erased record is served for about a second.** The server decides in the background whether anything else names the file, since any writer can name any file in such an edit, and that takes a pass over the space's history. It then deletes the file, well within the hour of P18.
  Meanwhile a reader needs its hash, and the edit that held it is neither logged nor kept. To refuse the upload at once would not close the gap, since a file may arrive before its edit.
- A second reader checked those three against the code and the documents, and agrees. A held edit is judged by the claims that it came with, so holding gives it no right that it lacked, and a rule can read `auth.sub`. An erasure of a *field* that is an entity's key leaves the ids too, as the page says of ids and links. The late photo goes within the hour even if an admin uploaded it, which adds half of that.
- **A move does not copy a default's file.** [That was a bug](bugs/move-leaves-a-defaults-file.md).

## Entities, and records with two parents

- **A record that arrived deleted stays so when its other parent is restored.** It does, and that is no bug. The reading was hidden before its clinic moved, so the move changed nothing that anybody saw. The patient is now in another space, and a reference works only within one.
  To let that restore reach the reading would write to a space in which its author has no right. Nothing is lost: the reading has its values and the delete's conflict, and can be restored where it is, as `TestARecordThatADeleteHidesArrivesDeleted` shows.
- **An order that is given to a customer who has moved stays behind, with a customer of its own.** The order and its edit show in every version, and an entity is implied wherever a record refers to it. An HTTP write to that customer with no `seen` goes to the one that moved, as it does for any id that has left a space.
- **An entity that nobody has written cannot be moved.** The call gets 404 and changes nothing. There is no stored record to move until something is written to it.
- **To save a record by `create`, with 3 boxes where it had 2, makes 36 of 29 items.** A create gives a changed field no base, so it states a value and adds nothing, as a write over HTTP with no base does. An `update` makes 41.
