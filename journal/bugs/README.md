# The bugs

A review of `343d60c` reproduced 169 bugs. Each has a file here that says how it showed, what caused it, how it was fixed, which test shows it, and what
the fix cost. Within each topic the worst come first. A paragraph headed *Review* says what somebody else then tried against the fix, so a file without one
has not had that yet. [The README](../../README.md#known-issues) lists the bugs that are still open.

## Lenses, merges and rollbacks

- [Forty tablets each added a photo, and seven photos existed](merge-limit-items.md)
- [Through an enum, one of two racing writes vanished and nobody was told](finer-write-overwritten-quietly.md)
- [After a write and its undo, the last write had no effect and the conflict named the wrong winner](last-write-after-undo.md)
- [One item that could not be translated hid its whole array, and the next write destroyed it](bad-item-wipes-array.md)
- [Keeping the side that had won undid a merge, and deleted other people's photos](keep-won-undoes-merge.md)
- [Changing a job's title deleted its first visit](any-update-deletes-first-row.md)
- [Saving a whole record wrote 0 over a value that the app could not show](whole-save-writes-stand-in.md)
- [A delete hid a colleague's work in silence if the deleter had first edited the same notes](delete-hides-merged-work.md)
- [After a rollback, an old app's write deleted records that the withdrawn version had created](rollback-drops-items.md)
- [A `merge` setting on one side of a partition applied to the other side too](sum-leaks-to-other-partition.md)
- [After a rollback, an app could be built that never opened](bundle-lacks-rolled-back-version.md)
- [After a rollback, what only a lens's new side held could reach no later version](second-try-loses-values.md)
- [A filter for older versions outlived its rollback, and hid records from every later version](rolled-back-filter-hides-records.md)
- [An amendment did not repair the items that nobody had touched](amend-misses-other-items.md)
- [An amendment changed what a new app's create had defaulted](amend-changes-default.md)
- [After an amendment, devices and nodes showed different values for an enum](amended-enum-order-splits-readers.md)
- [An old app removed a photo and a new finding on it, and nobody was told](item-delete-races-quietly.md)
- [An old app's new item reset the finer values of the others](old-app-rounds-other-items.md)
- [A field that an old app cannot see moved to another item, or was lost](hidden-item-field-strays.md)
- [An array that had become a list lost its repeated values](array-as-list-drops-duplicates.md)
- [An old app's write destroyed an item that it could not see](item-without-value-dropped.md)
- [Two items that two apps added at once became one](two-new-items-become-one.md)
- [A form was saved onto another record, which had taken its row's id](form-saves-to-another-record.md)
- [To add something and take it back removed a colleague's unseen addition, in silence](undo-removes-colleagues-addition.md)
- [Creating a record again reset a field that the create did not name](create-resets-field.md)
- [An old app's addition to a sum lost the remainder that it could not see](sum-in-coarse-units-loses-rest.md)
- [An HTTP write of a list, or of an array's item, went wrong after its record had moved](http-list-write-after-move.md)
- [A second create over HTTP put each caption on the wrong photo](http-create-shifts-hidden-fields.md)
- [A whole list that was written over HTTP deleted an item that its writer had not seen](http-whole-list-deletes-unseen.md)
- [One HTTP writer's two additions, at two versions, counted once](http-sum-across-versions.md)
- [Writes that had merged were shown as conflicts](merged-shown-as-conflict.md)
- [A device forgot a real conflict after many merges](merges-push-out-conflicts.md)
- [Four chained formulas froze a device, and made records unreadable over HTTP](chained-formulas-freeze.md)
- [An interrupted publish could not be finished, and the node never started again](interrupted-publish-cannot-resume.md)
- [`migrate publish` skipped its check of real values if the cluster was slow](publish-skips-check-of-real-values.md)
- [`migrate check --amend` never tried `down` on real values](check-of-amendment-ignores-down.md)
- [`migrate review` listed nothing when the wrong function was a formula](review-misses-formulas.md)
- [`migrate impact` left out a field that only retired versions also had](impact-counts-retired-versions.md)

## Hostile input

- [Two HTTP edits took a whole shard down, or made every replica panic](held-edit-with-no-body.md)
- [One large late edit made all three replicas give themselves up](late-edit-corrupts-shard.md)
- [A device could make a shard log a number that nobody can read](held-edit-number-overflows.md)
- [A crewmate could delete a rejected edit from somebody's device](crewmate-dismisses-rejected-edit.md)
- [One rejected edit of 1 MB exhausted a node's memory, and again on replay](rejected-edit-fills-memory.md)
- [A few megabytes of edits took a node to 5 GB](small-edits-make-gigabytes-of-conflicts.md)
- [One push to an erased record exhausted a node's memory](late-edits-swell-an-erasure.md)
- [Applying a planted edit again stopped nodes](reapply-crashes-node.md)
- [A move that was too large froze its space for good](marks-freeze-a-move.md)
- [Any writer could destroy a crewmate's confirmed photo](writer-erases-a-crewmates-file.md)
- [A rejected late edit claimed ids in a space that its writer could not reach](rejected-late-edit-claims-an-id.md)
- [One timestamp froze every device in a space](timestamp-freezes-devices.md)
- [A file reference with a false size froze a device that tried to show it](file-size-freezes-device.md)
- [Any writer could make somebody else's held edit do nothing](forged-ticket-voids-a-retry.md)
- [Edits to an erased record stopped every new device from downloading the space](erased-hashes-block-downloads.md)
- [One edit of 60 KB froze a crewmate's app for 48 seconds](one-edit-freezes-a-crewmates-device.md)
- [A deep tree of folders made a crewmate's list of conflicts throw](long-chain-breaks-crewmates-conflicts.md)
- [Unfinished uploads escaped both file quotas](file-parts-escape-quotas.md)
- [A revoked token could finish a request that it had opened](revoked-token-finishes-open-requests.md)
- [A revoked admin token could order an unsafe recovery](revoked-admin-token.md)
- [A restore brought a revoked token back](restore-revives-revoked-token.md)
- [A token that was dated in the future escaped the limit of 90 days](future-token-outlasts-the-limit.md)
- [A move that Ana asked for was made with Bo's token](move-as-next-user.md)
- [The repair of a damaged SQLite file ran an edit that somebody had typed into a note](salvage-runs-planted-edit.md)
- [Invalid JSON held up a shard for over a second](invalid-edit-stalls-shard.md)
- [A migration of 1 KB kept a node's core busy without end](nested-pattern-hangs-check.md)

## Moves, held edits, retries and erasure

- [An edit was answered `applied` although half of it was rejected](applied-but-half-rejected.md)
- [A rejected addition to a sum counted, and counted again when it was retried](on-top-of-rejected.md)
- [A retry was acknowledged and dropped after its record had moved](retry-dropped-after-move.md)
- [A move lost acknowledged edits to a child whose reference a migration had redirected](move-loses-edit-to-retargeted-child.md)
- [Expiry purged the live items of another record](expiry-purges-items-of-new-parent.md)
- [An erasure destroyed an unrelated record, and spared the one that was meant](erase-takes-another-record.md)
- [A cascade that had been rolled back made an erasure destroy other records](erasure-follows-rolled-back-cascade.md)
- [A held edit was emptied, or undid its device's later write](held-edit-lost-after-return.md)
- [An HTTP edit under an old number was acknowledged and dropped](http-number-reused-after-idle.md)
- [Replicas gave different verdicts on a reference that merged as text](merged-reference-diverges.md)
- [A held edit and its retry both added to a sum](held-and-retried-counts-twice.md)
- [A late edit to a live record was rejected as erased](erasure-drops-late-edit-to-namesake.md)
- [A forwarded edit was applied again once in each retention](forwarded-edit-applied-again.md)
- [A forwarded edit that was held forgot where it had come from](held-late-edit-forgets-its-origin.md)
- [A late edit could grow too large to deliver, and block its writer for ever](late-edit-never-delivered.md)
- ["Apply again" claimed success for an edit that a new space had rejected](reapply-after-move-claims-success.md)
- [Rules judged by a value from before they were published](prepared-excerpt-is-stale.md)
- [A move got 503 for ever if a dangling reference named an erased id](move-spins-on-erased-reference.md)
- [One forbidden edit could block a device's whole queue for 90 days](forbidden-writers-block-queue.md)
- [An erasure succeeded, and its record was then created](erasure-of-skipped-space-misses-child.md)
- [A late edit to the new child of an erased record was kept, with its values](late-edit-to-child-of-erased-record-is-kept.md)
- [An erasure that named more than about 129,000 files never began](erasure-of-many-files-never-begins.md)
- [One invalid edit made a record's erasure go on for ever](erasure-never-ends.md)
- [Erased values stayed in the list of rejections](erased-value-stays-in-rejections.md)
- [A redaction that a quarantine had put off was not made on release](quarantine-stops-redaction.md)
- [An admin could not apply edits again once the retention had passed](reapply-refused-as-forgotten.md)
- [The dry run of rules reported refusals that could never happen](dry-run-judges-moves.md)

## The cluster

- [A machine that had been replaced woke up and voted as its replacement](replaced-node-comes-back.md)
- [Seeds that all lost their disks founded a second cluster beside the living one](empty-seeds-found-a-second-cluster.md)
- [After `cluster abandon`, one old disk overruled two sound ones](old-copy-from-before-a-recovery.md)
- [A zone that was put back to copies from before the cluster grew served old data](zone-put-back-from-before-growth.md)
- [A leader whose state store was stuck kept its shards](sick-state-store.md)
- [With 2,048 shards on three nodes, one dead node stopped them all](many-shards-stop-when-a-node-dies.md)
- [With one node of three dead, the two others were down for good](demoted-node-returns.md)
- [With five replicas and two nodes long dead, restarting a third stopped every shard](five-replicas-two-dead.md)
- [One broken link left shards without verdicts at both its ends](one-broken-link.md)
- [A split that was placed on a dead or full node never ended](split-waits-for-a-dead-node.md)
- [A zone that lost its disks during a move needed an unsafe recovery](zone-lost-during-a-move.md)
- [A node that listed one seed would not start on a damaged store, and said to restore a backup](one-seed-damaged-store.md)
- [A node that returned with a disk 60% full filled it with copies, and never caught up](refills-fill-the-disk.md)
- [After one copy that took over five minutes, a follower copied for as long as edits went on](long-copy-never-catches-up.md)
- [A member that returned did not get its vote back until it had applied everything](vote-not-regained.md)
- [A replica whose state was far behind won the election and kept the lead](lagging-replica-leads.md)
- [Downloads collapsed when a link between nodes was the bottleneck](downloads-collapse-on-a-busy-link.md)
- [A node that was short of CPU kept its devices waiting for minutes](slow-node-keeps-its-devices.md)
- [The count of applied edits jumped by 2^64](applied-counter-underflows.md)

## Devices

- [Two connections on one store counted an addition twice](second-download-applies-twice.md)
- [A colleague's download on a shared tablet doubled an edit](another-users-download-doubles-an-edit.md)
- [A backlog never got its verdicts on short connections](verdicts-get-a-new-name.md)
- [`files.uploaded()` resolved with nothing uploaded](uploaded-resolves-early.md)
- [A corrected clock deleted a photo before it was attached](clock-jump-loses-photo.md)
- [A photo never went over a link with a long round trip](photo-never-uploads-on-slow-link.md)
- [A full storage never sent its edits or photos](full-storage-never-drains.md)
- [After viewing photos, no edit could ever be saved again](full-quota-stops-all-saving.md)
- [Queries were wrong if a lens changed between `gen` and `publish`](stale-index-after-publish.md)
- [After a sign-out, the next user's acknowledged edits vanished](own-edit-vanishes-after-remove.md)
- [After a restore, an app crashed at every launch](restore-then-other-version-bricks-device.md)
- [A moved record showed in neither space](moved-record-shown-nowhere.md)
- [After a restore, old edits were reported as lost](restore-sets-aside-old-edits.md)
- [One flipped bit made a device download a space for ever](damaged-header-downloads-for-ever.md)
- [An upgraded app could not open a full storage](full-storage-blocks-upgrade.md)
- [A photo never reached a second space](photo-missing-from-second-space.md)
- [A list of deleted records kept old values](deleted-list-goes-stale.md)
- [A record that was put between two pending ones ended up last](position-between-pending-records.md)
- [After a restore, the Go client hid what newer versions had written](go-restore-hides-newer-values.md)
- [On short connections, a small space never downloaded while colleagues wrote](folds-restart-a-page.md)
- [A large download never ended while somebody wrote](trims-restart-a-download.md)
- [Unfinished frames filled a short connection for good](stale-holdings-fill-the-connection.md)
- [`synced()` never resolved on short connections](synced-chases-the-head.md)
- [A frozen tab held the connection for all the others](frozen-tab-is-never-replaced.md)
- [A background tab held a dead connection for eight minutes](hidden-tab-keeps-dead-connection.md)
- [A tab's edits were rejected under another tab's old token](new-token-ignored-in-second-tab.md)
- [After the database was deleted, the old tab stopped every new tab from syncing](cleared-storage-strands-new-tab.md)
- [Photos were not sent while a tab without files held the connection](core-tab-never-sends-photos.md)
- [A colleague's change broke a word that was being composed](colleague-breaks-composed-word.md)
- [Erased values stayed in a device's SQLite file](erased-value-in-sqlite.md)
- [A device that had left a space kept erased values](erased-value-on-unfollowing-device.md)
- [A removed space stayed in SQLite's journal](removed-space-stays-in-journal.md)
- [A device showed its own erased photo as an empty record](erased-child-shown-as-empty-record.md)
- [A delete conflicted with the device's own edit to a child](delete-conflicts-with-itself.md)
- [A saved form conflicted with its author's own earlier edit](form-conflicts-with-own-earlier-edit.md)
- [After a rejection, a write conflicted with the device's earlier one](write-conflicts-with-own-after-rejection.md)
- [`uploaded()` never settled in a second tab](uploaded-hangs-in-second-tab.md)
- [An edit that had been set aside was rejected as `overtaken`](set-aside-resend-overtaken.md)
- [A cache that filled the quota made photos fail](full-cache-refuses-downloads.md)
- [A tab that stopped in the middle of a commit blocked the others for a minute](stopped-tab-blocks-every-tab.md)

## Backups, imports, feeds and the sink

- [A follower of `changes` was not told when a record left a filter](changes-miss-what-leaves-or-enters.md)
- [A backup passed its check and could not be restored](backup-cannot-be-restored.md)
- [A backup succeeded with none of its files](backup-without-the-files.md)
- [An import took list items from other records](import-steals-list-items.md)
- [An import dropped rows and changed numbers, and said "0 bad"](import-alters-rows.md)
- [A row that an import called bad was applied later, over a technician's edit](import-held-row-comes-back.md)
- [A move left a photo behind, and the collector deleted the only copy](move-leaves-computed-file.md)
- [The collector deleted a photo that an absent device's edit named](collector-forgets-absent-device.md)
- [A restore to a standby cluster deleted a new file at once](restore-collects-young-file.md)
- [No backup could be taken after `cluster abandon`](no-backup-after-abandon.md)
- [The sink froze a large space, while `as_of` said that all was well](sink-passes-over-large-space.md)
- [One writer's value stopped the PostgreSQL sink for every space](sink-stops-on-long-key.md)
- [One large record stalled the sink for a whole shard](sink-stalls-on-large-record.md)
- [The change feed announced an erasure in the wrong collection](changes-erase-wrong-collection.md)
- [`changes` said nothing of a record that is computed from another](changes-miss-other-records.md)
- [`erase again` left an erased child in a restored cluster](erase-again-misses-children.md)
- [An erased photo stayed in every later backup](erased-file-in-later-backups.md)
- [One stalled connection to S3 hung all of a device's downloads](stalled-store-hangs-downloads.md)
- [A history that was read in pages listed one conflict several times](history-repeats-conflict.md)

## Found while fixing those

Some of these were there already, and some were caused by a fix.

- [Any bug that a writer could reach cost a whole shard, or stopped its nodes](a-bug-costs-a-whole-shard.md)
- [An amendment could change which cells a write to an array leaves](amendment-changes-array-cells.md)
- [An upgrade stranded the pending edits of an app whose migrations had not changed](array-steps-change-fingerprints.md)
- [A write to one field changed another](backlog-changes-another-field.md)
- [Once a backlog had one conflict in an array, its further overwrites were silent](backlog-hides-second-loss.md)
- [A backup could miss a file that was on its way to another space](backup-misses-a-file-between-spaces.md)
- [An update or a delete by id reached another record's item](bare-id-reaches-another-item.md)
- [A follower of `changes` kept an erased record that shared its id in a union](changes-miss-a-namesake-in-a-union.md)
- [A follower that lagged kept the children of a deleted record for good](changes-miss-an-expired-child.md)
- [A follower of `changes` had an empty list for a record whose items came first](changes-miss-items-older-than-their-record.md)
- [`changes` gave a value that the record never had](changes-show-a-wrong-merge.md)
- [`changes` showed a merged field as it was written, if its edit had a second op on the record](changes-show-an-unmerged-value.md)
- [A follower of `changes` got no further on a record with a long chain of merges](changes-stall-on-a-long-chain.md)
- [Two different changes that a newer version cannot tell apart lost one in silence](changes-that-look-the-same.md)
- [A caption was replaced, and its conflict did not have it](clash-omits-replaced-item.md)
- [An addition to a sum was said to have overwritten a write that it had kept](crowded-needless-conflict.md)
- [One bad page among the photos made every edit fail](damaged-files-table-blocks-edits.md)
- [One bad page in a SQLite file lost every long edit and every photo](damaged-sqlite-loses-long-edits.md)
- [After two moves and a download, a device showed an older copy of a record](download-forgets-moved-record.md)
- [An edit that was applied just before a restore was lost without a word](edit-just-before-restore-is-not-checked.md)
- [After a field became a sum, an edit brought back a value that had lost a conflict](edit-on-top-adds-up-a-replaced-value.md)
- [To remove a member from a set had no effect if the device had another edit on its way](edit-on-top-joins-old-cell.md)
- [An addition gave another result if its device had an edit on its way](edit-on-top-merges-another-field.md)
- [A job that moved at the moment of an edit was shown in its new space without the edit](edit-saved-as-its-record-moves.md)
- [An edit made while a new token was being fetched was sent in the last user's name](edit-sent-as-other-tabs-user.md)
- [An encrypted SQLite file lost its pending edits to 16 damaged bytes](encrypted-store-loses-edits-to-damage.md)
- [An erased record stayed on a tablet that had stopped following its space](erased-record-stays-in-kept-space.md)
- [To erase a job took the edits of another that had had its id](erasing-a-namesake-that-moved-in.md)
- [An erasure left a photo that its record had once named by a bare hash](erasure-misses-a-file-once-named-by-its-hash.md)
- [The erasure of a record with very many children took ever longer, and held up its shard](erasure-of-many-children-crawls.md)
- [An erasure returned while an earlier space still had the record's values and served its photo](erasure-returns-before-first-space.md)
- [A former crew's writer could take a record that only had the id of one that once moved](expired-guest-gives-a-claim.md)
- [A form conflicted with its author's edit that had been merged](form-on-a-merged-write-conflicts.md)
- [A form that showed a rejected write conflicted with its author's earlier one](form-on-a-rejected-write-conflicts.md)
- [A new part took the place of a tested one, and was shown as tested](guessed-item-is-silent.md)
- [A held edit undid part of what its own device had written since](held-write-overwrites-later-part.md)
- [A paged history repeated the writes that a record had brought from another space](history-repeats-what-a-record-brought.md)
- [Moving an item to another record dropped the fields that the mover could not see](item-move-drops-hidden-fields.md)
- [Moving an item dropped a field that only older apps have](item-move-drops-older-fields.md)
- [A download left out some conflicts of a very large record](large-chain-download-drops-conflicts.md)
- [Edits of 1 MB without pause took another group's ack p99 past 250 ms](large-edits-slow-other-groups.md)
- [A small edit replaced a colleague's large one, although the two could merge](large-merges-overwrite.md)
- [An addition overwrote a sum, because the same edit had rewritten a long text](large-queued-edit-loses-all-bases.md)
- [A large rejected edit was not kept once anything had been erased](large-rejected-edit-is-not-kept.md)
- [An edit that came after 90 days changed a different job](late-edit-reaches-namesake-after-retention.md)
- [After a migration, an old app's edit of one field of an item put back an earlier value of another](later-convert-undoes-part-of-a-write.md)
- [The laws failed in one run of seven, on an array that nobody had written](law-expects-memory-of-a-hash.md)
- [A few edits of thousands of merging writes stalled a crewmate's device](long-chain-stalls-devices.md)
- [One key of a map made its record unreadable over HTTP](map-key-spoils-a-header.md)
- [After a file had been erased, a busy space took no more edits](measuring-after-an-erased-file.md)
- [A member that was put back into a set was missing, in silence](member-put-back-is-lost.md)
- [A device showed a wrong sum while its edit followed a record to another space](moved-pending-edit-reads-wrongly.md)
- [In a map or a nested array, a new item took a removed one's hidden field](nested-item-field-strays.md)
- [An item that an old app had added changed its id at its next edit](new-item-changes-its-id.md)
- [On a busy machine, an edit made after `setToken` in a second tab still went with the old token](new-token-loses-race-to-old-tab.md)
- [Going back to an older SDK deleted the pending edits of an encrypted store](older-sdk-wipes-newer-store.md)
- [An addition included a rejected one, in a field that a lens had introduced](on-top-of-rejected-through-a-lens.md)
- [One long value made the rest of a collection unreadable over HTTP](page-ends-at-a-key-too-long-to-ask-for.md)
- [A device that never stopped editing uploaded no photos](photos-wait-behind-endless-edits.md)
- [To reorder a list next to an erased item rejected the whole edit](placing-an-erased-item-rejects-the-edit.md)
- [A record whose id is `/` could not be read, moved or erased over HTTP](record-named-slash-is-out-of-reach.md)
- [A rejected addition still counted, after its record had moved](rejected-addition-counts-after-move.md)
- [People were told that they had lost a part which nobody had fought over](replaced-write-shown-as-lost.md)
- [Installing the fix for a bug could make replicas differ, and lose acknowledged edits](replicas-differ-over-a-refused-command.md)
- [An edit that was sent again was applied after the edits that had been made on top of it](resent-edit-falls-behind.md)
- [After a full quota had drained, edits were still refused](reserve-blocks-edits-after-a-full-quota.md)
- ["Apply again" could not restore a parent that had moved](restore-after-move-misses-parent.md)
- [A restored cluster did not know of the devices that were away](restore-forgets-absent-devices.md)
- [A record could move without the rules having judged it](returning-record-moves-unjudged.md)
- [A late removal of an item did nothing, after an old app had brought the item back](revived-item-loses-its-id.md)
- [On a busy record, a part was replaced unseen and nobody was told](same-change-hides-loss-in-chain.md)
- [A merge of text dropped or moved words where two sentences end alike, in silence](sentences-that-end-alike.md)
- [Erased values stayed in PostgreSQL while something near them was too large to read](sink-keeps-erased-values-in-a-gap.md)
- [A technician was told of a conflict with an edit that had left her change alone](standing-change-shown-as-lost.md)
- [A sum in three units lost its remainder if an addition happened to fill the largest](sum-in-three-units.md)
- [On a link that kept dropping, `synced()` resolved while the device still held erased values](synced-before-erasures-on-short-connections.md)
- [After many writes by an old app, a new item took a removed one's hidden field](tracked-cells-limit.md)
- [Two backups to one directory both succeeded, and left a damaged one](two-backups-spoil-each-other.md)
- [A part that the newest version could not convert was put back by a write to another part](unconverted-part-overwritten.md)
- [An undo had no effect if it put back only a part of one word, number or choice](undo-inside-a-word.md)
- [Additions that cancelled out left a sum empty, although they had beaten the write that cleared it](undo-over-a-cleared-sum.md)
- [An old app's undo removed a colleague's addition, where only the new version merges the field](undo-through-a-lens-removes-addition.md)
- [The simulator took a shard for whole a moment before a replica had its vote back](whole-before-the-vote-is-back.md)
- [A writer could have a photo that had moved away counted as erased, which emptied others' edits to it](writer-erases-a-moved-child.md)
