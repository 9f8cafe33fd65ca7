# Changes of format and protocol before release 0.1

This list was the end of that release's changelog. Its length is one reason why [the core was rebuilt](why-patching-failed.md): nearly every fix to a merge changed a format.

These were made after commit `343d60c`, to fix bugs. The device protocol is now 7, the protocol between nodes 18, the data directory's
format 19 and a backup's 18. An older directory or backup is refused, and left as it is: move its records with the older release's `export` and this one's `import`, and have devices call `adoptCluster()`. An older SDK gets
`upgrade_required` when it follows a space, and keeps its queue. The new SDK reads its store.

- A shard logs an old app's clash with a change that a move has brought along in the record that the item has left, as it does a new app's.
- An item that is added again shares nothing with the one that its author had removed. An addition to a sum is not joined to one from before a cell that keeps no remainder.
- Until its erasure is announced, an empty deleted record also stands in for one whose list some version has extracted.
- Two racing writes of one author stay apart if one adds an item with no id and the other removes another. Nodes and devices must upgrade together.
- In a conflict, a device's update with no base gets one if its array has no ids and a lens gives it some.
- After an amendment, a write to converted items is paired with the present ones by their places, if each value fits some former lens.
- An HTTP edit that is kept as it was sent says which record had each item that it names. An item's former holders say when its record received it. A space lists an identity twice if two records have had it, and has a row for each that the list has dropped. A shard that is being filled notes an unsafe recovery.
- A space has marks of the forms that rejected edits have given to items and members, and a shard may log a later write without those changes. It has such marks for the parts of a split too, and a shard may log their correction with the rejected write's base, or with none. An item's form has its number among equal ones, and an addition takes over a mark.
- A cell of an array whose items have ids holds notes, among its shares, of who has changed which item. A conflict names those authors, and leaves out a writer who changed only other things, or whose value has been overwritten already.
- A create gives its record an identity, which the record's body holds with any aliases, and with a position if the record has been made again after a restore or has taken the id of another. An op may name identities, and so may an erase op and the answer to Erased. A space has a row for the identities that have had each id, one for each record that has been made again after a restore, and one for when an id last changed hands. An HTTP cursor may end with that position. A shard has a command and a row for the last unsafe recovery. Both clients store the cursor and the epoch that a restore has replaced.
- A record's row of moved items also counts the additions and removals of items that have no key, remembers the hashes of removed ids, and notes a move that was not restated. A moved item gains a suffix if another has left its new record with that id, or has been removed from it unseen. A batch may say who had written the items that it moves between spaces. After an amendment, racing writes to a converted item with no key merge in more cases, and find their items by what the former lenses had shown.
- The SDK's store has the buckets `vacated` and `restored`, and an edit there may have `parentMovedIn`. In either client, an edit may have `refused`. The Go client stores a space's restores too. Older stores are read as they are. A storage adapter's `discard` takes and returns the revision.
- An op from before a restore that names no identity follows the last departure of its record, and not the first. A shard may log a forwarded addition that is made again as disputed. Both clients store the position of a space's last download, and read a store that lacks it.
- A create may say at which restore point its author's history began, and in which two epochs it had made its record. A remade record and its row say which epoch its creator had read, and the row says whether a create has been rejected as another record's. A shard logs a create as disputed if it meets a record that has come back. Every download gives the restore points.
- A create may say that its author saw a record with its id leave. The SDK's `vacated` notes and the Go client's identity remember that. A create that is rejected because another record has been made again marks that record.
- A restored space has a row for where its log ended in each backup, and the last step of a download repeats those. A shard may log a create before an edit to an entity.
- An op may follow an entry that marks one of its writes as disputed, which is then always a conflict. A shard logs an addition that meets a removal in that way, and each form of a list that has no ids has a mark of its own. A write on top that adds an item again, and fills a field that is null, is a conflict too. The loser of an item that comes along is its author in more cases. Nodes and devices must upgrade together. In the SDK's store an edit may have `waits`, its writes `leftOut`, and a conflict `undone`.
- An HTTP write whose base is not what its own writer last wrote meets that write as it would another writer's. Nodes and devices must upgrade together.
- A shard disputes a write on top that corrects a figure of a sum which the rules refuse, and keeps no marks of rejected additions. A disputed sum conflicts with the figure that was written.
- A shard applies a held edit whose words are in doubt after a move, and logs its write to that text as disputed.
- In the Go client's store, a rejected edit may have `outdated`.
- The catalog entry that erases a field is sent to devices with its `slots`.
- A merge of texts drops a space that both sides have brought to one place. Nodes and devices must upgrade together.
- A record has marks of the words, members and items that edits from before a restore have removed, and a shard may log another such edit's addition with no base. So it may an item's addition that an admin applies. Those marks count against the quotas, and all the forms of a list share them. A forwarded op may follow the cursor 0.
- An op may follow a create that was rejected as `id_taken`, and a record has one more mark for each of those. The Go client's store lists the last 1,000.
- A shard may restate a converted item that a change brings back, and a record's row of moved items notes when such an array last lost one.
- A restatement that empties an array with null spares each other author's last edit, and no restatement ends a claim in a chained conflict.
- An edit that brings back an item leaves a departure from the record in which it was removed.
- A shard may end the move of a converted item with an op in another version's slot, whose conflicts are hidden. Converted items are rebased and merged across a change of derived ids. Nodes and devices must upgrade together.
- Before a move's records arrive, its carrier asks both spaces about the ids of their other parents and their items, by a new read. Another asks which forwarded edits would take the id of an item.
- An item that is added to an array with ids merges with an unseen one whose id comes from the same key, and clashes if it leaves no trace of that. Items that two old apps have both added have shares. Nodes and devices must upgrade together.
- A text may have a share whose pieces are `false`, for a write on top of an edit that the record may lack. A retry may conflict with it, and so may a take-back after a large paste. Nodes and devices must upgrade together.
- A cell has a new flag, for an addition to an int that is held in fractions and whose author had missed nothing. The first addition of anything but 0 to an empty sum keeps its own cell. No addition to such an int drops a unit that a lens truncates, and one that follows a clearing keeps no remainder. Nodes and devices must upgrade together.
- A move is rejected if it would silently replace an item with the same id. A write to an extracted array follows the last pending edit of each other launch.
- More conflicts over the items of an array hold the winner's base. An overwrite with no base gets one there, which tells the items that it has changed.
- A record that is fetched for an HTTP edit says which space it is from.
- The row of a departure names the record that was moved, and a late edit that has a claim on that one may follow those that went with it.
- A record's row of tenures has its last arrival, and an item's former holder the position of its gift. A move has a new obstacle, for a table that is too large to search. An entry of `spared` may begin with a minus sign.
- Two conflicts between the same edits in one field are both listed if their losing values differ.
- The sender of a copy may ask the shard's leader to hold edits back. A redaction leaves the empty record that stands in for an erased one. An erasure keeps marks for the items of an earlier namesake, and the question about former holders has identities.
- A record has a row of the items that it has given away, which a move carries. A note of an item's departure has its array's slot. An erasure says whether it has marked items, and may be announced with no ops. Until then an empty deleted record may stand in for each of its records. A former holder says whether it had left the space, and nodes have a read that follows items back.
- A guest's row, and the answer to a read of stays, list the last 64 moves that have brought its id from a space. A rejected edit in the SDK's store may have `taken`. A queued edit may have `shownUntil` in either client.
- A space has a row for each item that has moved, which lists the records that have had it and its id in each, and counts against its mover's daily quota. Nodes have a read of those. The mark of an erased item says with which record it went, and an erasure takes those to earlier spaces. The list of erasures, and a request for one, may have `spared`.
- The SDK's store counts the edits that have named each unsent file.
- An erasure's plan and its first command have hashes of the ids of the items that go, and the space keeps those. A request to erase a record may say `childless`, and without `reserve` it is refused if an item would stay in the history of another record.
- A read of a composite may answer that it is long, and be asked again as patient. The question that resolves an HTTP edit says whether it may only create.
- Reports, pulses and changes of members carry the latest entry that a replica has barred. A pulse says how far a learner may apply, and a report whether its log is sealed. Replicas ask each other about a refusal by a new call.
- A leader's message says how much its follower may take to be committed, and the log entry of a demotion says how much that member was told. A replica may abstain from a refusal, or say that its bar is from before a restart.
- A shard follows an item past a namesake, and applies a move out of an array that is too costly to fold if its item is still there. A change to a converted item whose identity is only guessed is a conflict.
- A move carries the rows that say where its records' items have gone. A late move of an item is forwarded as one edit, or else with one more write before its removal. An edit that cannot follow its item, or tell it from a namesake, is rejected. One that finds an item only by its likeness may be logged with no base, and a write that a relocation has emptied is left out.
- A shard has a row for each record that items of an extracted array have left. It logs an edit that races with such a move as writes to the arrays that then hold the item.
- Writes to a list have shares in the items that two of them add. A write that changes the key of an item stores a conflict. The conflict of an item that comes along into an array or a list names its own author as the loser. The steps of following moved items are counted anew, and a departure has the id under which its item arrived.
- A merge may cut a text into other parts than its lens would, and so may a write of the whole text, whose cell is then tracked. The first write to a field that starts from a formula is stored as it was written, and a shard may log an op before it, which may write an older slot of the field. A shard may log a write to a list's first item as one to another item. Nodes and devices must upgrade together.
- After an amendment, a condition judges what a create wrote to meet it as what it now asks for. Nodes and devices must upgrade together.
- A write of a whole text that does not match its pattern may be tracked too, and an amended condition may ask for a field that the create did not write. A shard may leave out the delete of an entity, or add a restore of one to an edit that refers to it, even if that edit's version has no such collection. It may log a create in place of an update of a list's first item.
- A write that empties a converted array is a plain cell, and drops the cells that it overwrites.
- The marks of a held edit name pieces in another way, and one has its position. A departure of an item has one more flag. An HTTP edit may follow an earlier one of its request.
- A write on top of a pending edit keeps the base of a text, an array or a map, and its cell may have the rule number 6. A shard no longer stores each writer's rejected numbers.
- A node's log keeps the processes that it has heard at each address. An operator's directive lists the earlier recoveries, and a heartbeat says whether a group's votes are changing.
- A create may write the slot of a partition's condition, and its cell for the default of a part keeps a base.
- A lens between two numbers has `units` in the catalog, and a cell has one more flag. Additions to a sum are kept as one cell less often, and an addition in coarser, newer units keeps its base.
- A copy of a shard may go on from a later state, with a new base and further passes over its keys, and a member's pulse then says so. A pass may tell the receiver to drop the rest of what it has. A part of a backup is in order of space.
- A file's row says when an admin last offered it. A held edit has no conflict with a delete by its own device. The refusal of an HTTP edit that repeats another may have a later time.
- The fold keeps the remainders of a sum on both sides of coarser units. It also does on one side of a partition. A create pins more conditions, even in a record that exists, and appends its pins last. Nodes and devices must upgrade together.
- An erase op may end with the position 2^50, which says that its id is in use again. An erasure's command has a step that closes one round.
- A file's row lists its uploaders. The row of a late edit's file lists subjects, and that of a mention says whether it is a bare hash.
- A held edit's row may name the record that it waits for. A held edit that meets a delete logs a refusal.
- A new command takes a record's marks ahead of its move. The answer to a read of a delivery has one more flag, and the search of large drafts is given the run's other edits.
- A line of the feed of all spaces may have both changes and a problem, and its cursor may name collections with gaps. A read of over 112 MiB as JSON gets 413.
- Some merges of text with moved words have another result, or a conflict. Nodes and devices must be upgraded together.
- A device always sends the base that marks a create's fill. The answers to the reads that find a record to erase, and that resolve an HTTP edit, have one more field each.
- The fold returns what a convert could not translate, a deleted entity shows if a later write refers to it, and a second delete of a list's item is dropped. Nodes and devices must be upgraded together.
- The shares of a text also hold the words that each edit added, as a string. Behind a lens, a word that is put back gets a cell of its own. Nodes and devices must be upgraded together.
- A cell may name the earlier writers whose work it includes, and who added the members of a set and the words that two people both added (flag 32). It no longer keeps those in place of a base. Any clash in a much larger value may leave a contested cell.
- Any number of writes merge in a row, where the 33rd replaced the others. A conflict may be of kind 4, chained, in the store, in a download and on a device.
- A space's ledger counts the writes that may lengthen its chains, and a measurement has the sizes of the records that one edit writes very many times. A clash over the items of a large array may leave a contested cell.
- A merge that is too large to make at once leaves a contested cell, even in a field with no lens. A measurement of quotas may list records whose chains are too long.
- A cursor of the feed of all spaces may end with the position at which its copy was last whole. A page of a composite may end at a key that is no record's id.
- A restore brings back the sightings of devices. A space keeps mentions of the bare hashes of its files, and gives a row to a file that it once erased and now expects.
- A line of `changes` may have `stale`, which a follower must read again. An `omitted` op or an erasure is named in every collection that could show its record.
- A device can get the verdict `id_taken`, for a create under the id of a record that its collection does not show.
- A batch in a shard's log has one more flag. It carries `onlyNew`, a new member of an HTTP writer's request, which can give the verdict `id_taken`.
- The row of a file says whether its bytes were stored, and that of a trimmed mention holds its time. A backup's manifest has `revoked`, `lost` and `rescued`.
- The files that an erasure has yet to announce have rows of their own, and the command that announces it lists them. A download may tell of erasures in several steps.
- The parts of unfinished uploads have new names, so an upload that was under way begins again.
- In the SDK's store, the row that marks a space as damaged may name the position at which it is whole again.
- A device's store remembers the conflicts that were dismissed, the fields that dismissed edits wrote, and a hash of each user's newest token. The Go client's has a reserve of 1 MiB, and in Chromium the SDK keeps two empty databases beside its own.
- The SDK's store remembers the number of each rejected edit, and its cursors at each amendment. A queued edit in the Go client may have `behind`. In a path, the ids `.` and `..` may follow `%FF`.
- A queued edit in either store may have `inFormer`, which says that the records from before a restore hold it.
- A Sync may list spaces, and then gets an early Synced for those alone.
- The answer to Erased may end with the position of the space's last erasure.
- A device's store has a row whose absence says that applied edits were deleted for room, and both clients keep a tombstone for an erased record while they catch up.
- A device's store has format 4 (3 in the Go client), and its IndexedDB has version 2. The two formats before are read and renumbered. An older SDK refuses the new one, and an older tab loses its storage until it is reloaded.
- A device's SQLite file has a seal, in a table of its own and in `FILE.seal`, that begins each row. An older file is sealed when it is opened.
- Replicas ask each other about an entry that they cannot apply, and a shard has a new refusal for one, which each replica stores in a new row.
- A space has a row for each record that it has made with the id of one that left.
- A move carries an identity for each record, and so does an erasure. A space has a row for each id that has come or gone, which says which record had it when. An erase op, and an answer of kind Erased, may give several positions for a record.
- A queued edit on a device may have `saw`. A cell may be contested in its own slot alone, with no earlier cell.
- A shard has a new refusal for a run with a very large rejected edit, which a read then searches for erased values. A batch may carry the result.
- An erasure of more than 32,768 children goes in rounds, and the command that announces one says so.
- A device may not push under the launch 2^53 - 1, which is for held edits.
- A new rejection, `partly_applied`, says that a new space rejected its part of an edit. The records of that part follow the wait in a Verdicts frame, and are under `rejected` in an HTTP verdict.
- A write to a sum or a set that was made on top of a pending edit always merges ("On top" in section 8.2 of the specification).
- A ticket depends on the space that uses it. The marks of retried edits are now digests of single writes, and carry a count. The marks in an older directory match no retry, so an edit that was retried before the upgrade would count again if it were retried once more.
- A kept edit says which space forwarded it, a writer's row says whether it is that of forwarded edits, and a space's aging says whether it has had a held edit. Each is an optional last field.
- A space notes when it creates a record with the id of one that has left. The op that announces the erasure of such a record has that departure in its `follows`.
- A space notes whether it had the record that it erased, and which space forwarded a child that skipped it. A subject's forbidden writers beyond 1,024 have rows of their own.
- An HTTP edit under a number that is too old to compare gets 409 `number_used`, and no longer its first verdict.
- A catalog entry may have `replaced`, which lets an interrupted publish finish its rollback.
- A field that any version has as a link, or as a reference that cascades, no longer merges as text.
- Racing writes leave different cells in four cases, so nodes and devices must be upgraded together: one field under two names, a backlog that takes back a change,
  a field that only a withdrawn version has, and a `merge` setting on one side of a partition. An `alter` that gives one side such a setting compiles to a new slot.
- A cell that was merged at once may have a base, which holds the additions that both sides made. An addition to a sum over finer units is a contested cell, and so is
  an HTTP writer's over its own write at another version. A create writes the defaults of converted fields. The winner of a clash over items has its base in the conflict.
- A backlog keeps more cells apart where it may take back a part of a word, a number or a set. A write that is only on top of a pending edit contests just its own slot. A text merge places a cut or an insertion among repeated words as far on as it can.
- A version may show a field that a rolled-back lens introduced, which older builds refuse. `impact` lists fields that others see in part, with `partly`.
- Steps inside arrays, and those that give an array's items ids, compile to a new kind of lens, `items`, which older SDKs cannot run. A `convert` inside an array has two more slots, which are no part of its version's fingerprint. An amendment cannot change which lenses over items have memories. An id that is made from an item's whole content now starts with `~_`, and `align` pairs the best matches first.
- Between nodes: a hello also says which address was dialled, and lists superseded processes. A fence's report says whether its replica runs, and whether its node is still listening for a newer map. A node must be able to dial the advertised address of each node that dials it.
- Between nodes: a follower's heartbeat numbers the copy that it is receiving, and a call can be relayed (`cluster.relay`). With five or more replicas, a log may name fewer voters than before, and a quorum stays more than half of the replicas.
- The id of an unsafe recovery is also the term and the map revision that the cluster leaps to. The `NODE` file records the number of replicas.
- The run of a held edit has its writes to texts as they are after its device's later ones. A conflict over respelled words holds a text and the words. Shares have a say in whether a write continues a cell, and a write to an untranslated sum replaces it.
- A sum keeps its remainders through a clamp or a lens that fails. A merged cell's earlier writers count for an author who made its last two writes. A write over a stand-in is made without first writing its base.
- A sum keeps its remainders in a new way, and a long chain of additions is shortened (sections 8.2 and 8.4 of the specification).
- A write gives no shares to a cell whose lens may spell its pieces otherwise, and a conflict over respelled words may hold only those at risk. A write never extends the clearing of a sum (section 8.2 of the specification).
- The shares of a text also say who last cut a word. The winner of a conflict says if it has kept a cell of its own (flag 128). A tracked cell stays if a contest has read it. A write on top of a held edit also marks the words that its cuts join. Nodes and devices must be upgraded together.
- A conflict whose winner is a plain cell may have a context, of members that it may have removed under another spelling. A backlog that cuts its own addition keeps one more cell.
- An update may have a pin, if it is what is left of a create that was applied again.
- In a create, a set whose base equals its value is left out if the record exists. `alter` with `type: list` gives an array of plain values a new merge rule, `list`. Of two rows of a union with one id, that of the older record keeps it. Of two items, neither does.
- The last step of a download may end with the marks of the device's other users, and with how far its forgotten launches reach.
- A step of a download may limit its log to some records, Behind and CaughtUp may say that a move is under way, and there is a new frame, Erased. A pull between nodes may have one more field.
- Nodes have a new read, `fetch`, and a run may carry a draft for an edit that is not refused. The ids that a node gives to the items of a create come from their content, and not from their index.
- If an edit's `seen` is less than its device's cursor because a write or a record was kept off the screen, each op's `follows` holds that cursor.
- The body of a record that has moved begins with its identity, and a queued edit on a device may have `identities`.
- A rejection as `id_taken` names the records that were in the way, in its receipt and at the end of a Verdicts frame. An op may say that it rests on such a create, and a space marks a retry of one that it has applied.
- A space has a row for the time of the last HTTP edit that a delete turned away. A queued edit on a device may have `gone`.
- A conflict's winner may be a tracked cell. That is a doubt about which item of an array is which, and its loser may be a write that the winner's author had seen.
- A write to an array behind a lens over its items may be stored as a *tracked* cell, which has its base and the rule number 5. Concurrent writes to such an array are merged in every slot that holds its items.
- An encrypted store keeps its queue as hexadecimal text, and IndexedDB has keys that mark past revisions. Older stores are read as they are, but an older SDK must not open a newer store.
- A device's storage gains a reserve of 1 MiB and the buckets `former` and `sent`. The Go client stores the catalog that a restore replaces. Older stores are read as they are.
- A read between nodes may say how long its page may take.
- Nodes ask each other for the pages of downloads by a call of their own.
- A space counts the news of other spaces that is older than what it has heard, in one more row. The answer to a dry run says how long it took.
- The sink lays out wide collections, and those whose ids come from values, in a new way, and `_shapeshift` has a column `layout`. It refuses an older schema that has such a table.
