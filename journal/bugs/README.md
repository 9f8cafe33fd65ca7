# The bugs

A review of `343d60c` reproduced 169 bugs. Each has a file here that says how it showed, what caused it, how it was fixed, which test shows it, and what
the fix cost. Within each topic the worst come first. A paragraph headed *Review* says what somebody else then tried against the fix, so a file without one
has not had that yet. Most of these fixes were to the first core, which has been [replaced](../why-patching-failed.md).
[The known issues](../../docs/known-issues.md) lists the bugs that are still open.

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
- [A device could wait for ever on a connection that still answered Pings](answer-leaves-before-the-halt.md)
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
- [A download fills the disk, and its space cannot be left](a-download-fills-the-disk.md)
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

- [Any bug that a writer could reach cost a whole shard, or stopped its nodes](a-bug-costs-a-whole-shard.md)
- [A bug that one device's connection met would have stopped the node](a-bug-in-the-gateway-stops-the-node.md)
- [An edit whose refusal came in a download is acknowledged after a restore, and not shown](absorbed-edit-is-acknowledged-before-it-shows.md)
- [After two additions had raced, somebody wrote 1 and read a huge number](addition-after-a-raced-sum.md)
- [A sum is too large, if an addition of 0 came first after it was cleared](addition-after-zero-loses-its-place.md)
- [An addition in cents loses one, if it has missed another or an earlier one is moved past it](addition-in-cents-loses-one.md)
- [After a restore, an edit carries the array of a namesake to its own record](addition-is-merged-with-a-namesakes-array.md)
- [An addition to a sum is taken for the undo of a rejected one](addition-is-taken-for-an-undo.md)
- [An addition on top of a pending edit gives other versions another reading, if a lens has made a figure of an empty sum](addition-on-top-of-nothing-reads-otherwise.md)
- [A device showed its own addition twice in a record that came back](addition-shown-twice-after-return.md)
- [An addition to an empty sum was short by the default of other units](addition-to-an-empty-sum-is-short.md)
- [Ordinary additions to a sum kept a cell each, until the record's quota was full](additions-fill-the-quota.md)
- [A pending create of a known record is hidden in a cluster that the app adopts](adopted-cluster-hides-a-second-create.md)
- [A retry doubles its item if it names its record by an alias](alias-loses-the-proof-of-a-brought-item.md)
- [An amendment changed the default unit of a record that a new app had created](amend-changes-default-of-part.md)
- [An amendment can double an item that has no key](amend-doubles-item-without-a-key.md)
- [An amendment did not repair a moved item that two lenses convert](amend-misses-an-item-behind-two-lenses.md)
- [An amendment does not repair an item that a late change has brought back](amend-misses-an-item-that-came-back.md)
- [An amendment did not repair the untouched items of an array that has no key](amend-misses-items-without-a-key.md)
- [An amendment moved a new repair to the other side of a partition](amend-moves-created-record.md)
- [An amendment moved a new repair to the jobs, because it had since been given a part](amend-moves-record-whose-pin-lapsed.md)
- [An amendment moved a new repair, if the condition read a formula or other records](amend-moves-record-with-wider-condition.md)
- [An amendment sends a change to another item, if items differ only in a converted field](amend-sends-a-change-to-another-item.md)
- [An amendment that asked for another field moved a new repair which had been given a part](amend-to-another-field-moves-record.md)
- [After an amendment has made units coarser, an addition on top of a pending edit reads too high](amended-units-hide-an-addition.md)
- [An amendment could change which cells a write to an array leaves](amendment-changes-array-cells.md)
- [An applied change to an item is taken for a rejected one, and is undone](applied-change-is-taken-for-a-rejected-one.md)
- [An upgrade stranded the pending edits of an app whose migrations had not changed](array-steps-change-fingerprints.md)
- [The audit expected a value that was only sent back to be written](audit-expects-a-value-that-was-sent-back.md)
- [The second audit took a delayed edit for one that was out of order](audit-misdates-a-delayed-edit.md)
- [The audit misjudged two kinds of write on top of a rejected one](audit-misjudges-a-write-on-a-rejected-one.md)
- [A device with a backlog took minutes to catch up with many moves](backlog-and-moves-stall-a-device.md)
- [A write to one field changed another](backlog-changes-another-field.md)
- [Once a backlog had one conflict in an array, its further overwrites were silent](backlog-hides-second-loss.md)
- [A slow backup kept erased values on a node past the hour](backup-keeps-erased-values.md)
- [A backup could miss a file that was on its way to another space](backup-misses-a-file-between-spaces.md)
- [After an unsafe recovery, a backup could lack a record that moved while it was taken](backup-misses-a-move-below-a-lost-position.md)
- [A slow backup could take the spaces of one group from different moments](backup-splits-a-group.md)
- [A slow backup took a new space from a later moment than the rest of its group](backup-takes-a-later-space.md)
- [An update or a delete by id reached another record's item](bare-id-reaches-another-item.md)
- [A write takes its base from a pending edit that the device does not show](base-from-unshown-edit.md)
- [If two people remove the same item, the rest of the second one's edit is rejected](both-remove-one-item.md)
- [Bringing back a record dismissed another user's rejected edits](bringing-back-takes-anothers-edits.md)
- [A move could leave behind a child's last edit](cargo-read-before-its-catalog.md)
- [Somebody who lost nothing is told of an item that came along](carried-item-tells-a-bystander.md)
- [Edits deep in a chain of folders, and samples of a migration check, were charged too little](chains-and-samples-cost-too-little.md)
- [A change that is made between two amendments goes to another item](change-between-amendments-goes-to-another-item.md)
- [A colleague's change goes to an item that an old app has added, if it then removes the changed one](change-goes-to-an-item-added-in-the-same-backlog.md)
- [The stream of changes said that an HTTP edit was made in the year 1](change-made-in-year-one.md)
- [After a restore, an item that another version has changed or replaced comes back in silence](change-overtakes-an-addition-in-another-form.md)
- [A follower of `changes` kept an erased record that shared its id in a union](changes-miss-a-namesake-in-a-union.md)
- [A follower that lagged kept the children of a deleted record for good](changes-miss-an-expired-child.md)
- [A follower of `changes` had an empty list for a record whose items came first](changes-miss-items-older-than-their-record.md)
- [`changes` gave a value that the record never had](changes-show-a-wrong-merge.md)
- [`changes` showed a merged field as it was written, if its edit had a second op on the record](changes-show-an-unmerged-value.md)
- [A follower of `changes` got no further on a record with a long chain of merges](changes-stall-on-a-long-chain.md)
- [Two different changes that a newer version cannot tell apart lost one in silence](changes-that-look-the-same.md)
- [The checker forgot who had added which words when it worked out a device's read](checker-forgets-shares-under-pending-edits.md)
- [The fault suite judged a correction by lenses that were amended later](checker-judges-a-correction-by-later-lenses.md)
- [The checker wanted a conflict for a value that had been replaced knowingly](checker-wants-a-replaced-part-reported.md)
- [A child that is made while its parent's departure is being saved stays on show](child-made-as-its-parent-leaves.md)
- [A child that is added while a download is being stored shows without its parent](child-shows-without-its-withheld-parent.md)
- [A claim let a writer put a value of the wrong type into the log](claim-logs-a-forged-base.md)
- [Loose items that a lens had clamped away come back, sixty additions later](clamped-remainder-comes-back.md)
- [A clash in a text is told to nobody, if the last two writes were its author's own](clash-after-two-own-launches.md)
- [A caption was replaced, and its conflict did not have it](clash-omits-replaced-item.md)
- [Loose items come back after a sum was cleared, if the next writer has an edit pending](cleared-sum-keeps-its-remainder.md)
- [Once two compactions had not helped, Chromium was never asked for another](compaction-is-never-tried-again.md)
- [The server tells of a conflict between a whole and a part that the checker rules out](conflict-of-a-whole-that-the-checker-rules-out.md)
- [After a restore, the console cannot keep a side in any newer record](console-cannot-keep-after-a-restore.md)
- [The console's Keep button undid a change that had merged](console-keep-undoes-a-merged-change.md)
- [The console's Keep button writes to a namesake in a union](console-keeps-a-side-in-a-namesake.md)
- [A write to one field of a convert clears another that could not be translated](convert-clears-untranslated-neighbour.md)
- [A record that a converted array has filled cannot be emptied](converted-array-cannot-shrink.md)
- [A create made an empty depth unreadable for the oldest app](converted-part-fills-an-empty-field.md)
- [A form that showed a copy of a record is saved on its namesake](copied-form-reaches-a-namesake.md)
- [A long copy of a quiet shard kept an erased field past the hour](copy-keeps-an-erased-field.md)
- [A slow copy or backup kept values that had left its node, and were then erased elsewhere](copy-keeps-values-that-have-left.md)
- [The correction of a refused value conflicts with an unrelated change](corrected-edit-conflicts-with-a-bystander.md)
- [To correct an item's key in an old app drops the fields that it cannot see](corrected-key-drops-hidden-fields.md)
- [A correction of a rejected figure made a sum negative](corrected-sum-goes-negative.md)
- [A correction in a record's new space is no conflict, if the old space rejects the mistake](correction-in-a-new-space-is-silent.md)
- [A correction overwrites a colleague who has written the rejected value](correction-overwrites-the-same-value.md)
- [A colleague's change to an item of a list is overwritten in silence, after a pending edit has covered it](covered-change-to-an-item-is-overwritten.md)
- [A colleague's clearing of an item's field is undone in silence, after a pending edit has removed the item](covered-clearing-of-an-item-is-undone.md)
- [An edit that missed a covered write conflicted with its own author](covered-edit-conflicts-with-its-author.md)
- [An edit went to a record that had left, and not to the one on the screen](covered-edit-reaches-a-namesake.md)
- [A colleague's item is overwritten in silence, after a pending edit has added or removed the same item](covered-twin-or-removal-is-overwritten.md)
- [A colleague's value that was never on the screen was overwritten with no conflict](covered-write-is-overwritten.md)
- [After an unsafe recovery, a create changes an earlier record with its id](create-after-a-recovery-changes-a-namesake.md)
- [A create below another parent overwrites a returned record, and nobody is told](create-below-another-parent-overwrites-a-returned-record.md)
- [An amendment moved a new job, if a later version had converted its kind](create-ends-its-own-pin.md)
- [Three creates of a live id were not updates](create-of-a-live-id-is-no-update.md)
- [A create overwrites a record that its author saw leave, and nobody is told](create-overwrites-a-returned-record.md)
- [To create a record destroys one of another collection that has the same id](create-takes-hidden-record.md)
- [A writer whose edit met a frozen record paid for its mover's marks](crewmate-pays-for-marks.md)
- [An addition to a sum was said to have overwritten a write that it had kept](crowded-needless-conflict.md)
- [A record that many devices have created hides a pending edit, and refuses a form](crowded-record-hides-a-pending-edit.md)
- [After a restore, an HTTP write whose cursor has no time changes a namesake](cursor-with-no-time-reaches-a-namesake.md)
- [A cut that has merged is shown as a conflict, if it would not have merged together with its author's last write](cut-apart-is-judged-as-one.md)
- [One bad page among the photos made every edit fail](damaged-files-table-blocks-edits.md)
- [One bad page in a SQLite file lost every long edit and every photo](damaged-sqlite-loses-long-edits.md)
- [A delete conflicted with what its own author had written below the record](delete-conflicts-with-its-authors-child.md)
- [A delete hides a covered write below its record, and nobody is told](delete-hides-a-covered-child.md)
- [A delete hides a record that a covered write has put below it, and nobody is told](delete-hides-a-covered-move.md)
- [A delete of a part left some of its values](delete-of-a-part-leaves-values.md)
- [A delete told only the last two of the people whose merged work it hid](delete-tells-only-last-writer.md)
- [An old app's new order was hidden in a version whose reference cascades, and nobody was told](deleted-entity-hides-later-orders.md)
- [An old app's new order has no customer, because the customer was once deleted](deleted-entity-hides-new-records.md)
- [A deleted entity comes back when it expires](deleted-entity-returns-on-expiry.md)
- [A read of the deleted records of a union gave the live ones](deleted-lists-live-records.md)
- [An entity could be erased while a deleted record held its values](deleted-order-revives-erased-entity.md)
- [A demoted voter could be told of commits that the others took it never to have heard of](demoted-voter-told-after-a-trim.md)
- [`shapeshift dev` could not rebuild its cluster a second after a field was erased](dev-cannot-rebuild-after-an-erased-field.md)
- [A rebuild by `dev` brought back the values of an erased field](dev-rebuild-brings-back-erased-field.md)
- [Devices kept an erased record's values if another record had its id](device-keeps-erased-record-behind-namesake.md)
- [An older client took a newer store for a damaged one](device-store-keeps-its-number.md)
- [A tab deleted a pending edit that another tab had stored again](discarded-edit-is-deleted-again.md)
- [A disputed op could follow more edits than it may](disputed-op-follows-too-many-edits.md)
- [A write that the server disputes is stored with another value than it had merged to](disputed-write-merges-otherwise.md)
- [A retry that cannot reach its record is shown on it, and a colleague's value is then replaced in silence](doomed-retry-hides-a-colleagues-value.md)
- [The SDK could not move a record whose id is `.` or `..`](dot-id-cannot-move.md)
- [After a long history, to replace an item was a conflict although it hid nothing](doubt-after-long-history.md)
- [The server lists a write twice if it is both in doubt and in a race](doubt-and-race-listed-twice.md)
- [After two moves and a download, a device showed an older copy of a record](download-forgets-moved-record.md)
- [A download left out the conflicts of writes that had moved in](download-omits-conflicts-of-moved-writes.md)
- [A full browser sent all its edits, and then never finished syncing](download-rewrites-a-full-queue.md)
- [A quota that had filled with edits refused new ones for good](drained-quota-refuses-edits.md)
- [A kept edit outlives the erasure of its record if it names another identity](edit-by-another-name-outlives-erasure.md)
- [Two kinds of edit did not say that they had heard of a rejected create](edit-does-not-say-what-it-had-heard.md)
- [An edit that is made just after the news of a restore takes in a lost addition](edit-during-download-after-restore.md)
- [A pending edit is hidden on a colleague's record, if its author's create of that record is rejected](edit-is-hidden-after-its-create-is-rejected.md)
- [A device hides its pending edit to a record that has been made again after two restores](edit-is-hidden-on-a-record-made-twice.md)
- [A device hides its pending edit to a record that was made again between two restores](edit-is-hidden-on-a-record-that-a-second-restore-kept.md)
- [An edit that was applied just before a restore was lost without a word](edit-just-before-restore-is-not-checked.md)
- [An edit that is made while a rejection is being saved does not say that it rests on that create](edit-made-as-its-create-is-rejected.md)
- [An edit that is made while its record's departure is being saved shows on a namesake](edit-made-as-its-record-leaves.md)
- [An edit that was made on a rejected create is hidden on a record that has moved in or has reused its id](edit-on-a-rejected-create-is-hidden-on-a-newcomer.md)
- [An edit on top of a create that is sent again ends on a namesake](edit-on-a-resent-create-reaches-a-namesake.md)
- [After a field became a sum, an edit brought back a value that had lost a conflict](edit-on-top-adds-up-a-replaced-value.md)
- [To remove a member from a set had no effect if the device had another edit on its way](edit-on-top-joins-old-cell.md)
- [An addition gave another result if its device had an edit on its way](edit-on-top-merges-another-field.md)
- [A write to a list conflicted with its author's own last write](edit-on-top-of-a-long-chain.md)
- [An edit was rejected for resting on a create that its author no longer saw](edit-rests-on-a-create-it-never-saw.md)
- [A job that moved at the moment of an edit was shown in its new space without the edit](edit-saved-as-its-record-moves.md)
- [An edit made while a new token was being fetched was sent in the last user's name](edit-sent-as-other-tabs-user.md)
- [A device showed its own write on top of later ones](edit-that-partly-left-is-shown-twice.md)
- [A pending edit to a device's own new record shows on a namesake](edit-to-a-new-record-shows-on-a-namesake.md)
- [A device hides its pending edit to a record that another writer's create has made again](edit-to-a-remade-record-is-hidden.md)
- [An HTTP edit to an array's item is said to have no record, once its owner is deleted or erased](edit-to-item-of-gone-record.md)
- [An edit to a new record that was held steady changed another that had left](edit-to-new-steady-record-reaches-a-namesake.md)
- [An edit to a withheld record changed another that had left](edit-to-withheld-record-reaches-a-namesake.md)
- [The edits that followed a rejected create overwrote a record of another collection](edits-follow-a-refused-create.md)
- [Pings and empty frames could keep a node's cores busy at nobody's expense](empty-frames-are-free.md)
- [An encrypted commit that failed could leave a rejection unhandled](encrypted-commit-leaves-a-rejection-unhandled.md)
- [An encrypted SQLite file lost its pending edits to 16 damaged bytes](encrypted-store-loses-edits-to-damage.md)
- [A late delete of an entity read a whole table while its shard waited](entity-delete-holds-a-shard.md)
- [A late delete of an entity was refused for a restore that its author never made, or undone for no reason](entity-delete-is-refused-or-undone.md)
- [Shards gave no verdict while downloads filled the links between nodes](entries-wait-behind-downloads.md)
- [Erasing again after a restore destroys a child that the erasure had spared](erase-again-takes-a-spared-child.md)
- [Erasing again after a restore destroys an array's item that the erasure had spared](erase-again-takes-a-spared-item.md)
- [An erased file's bytes stayed for up to 12 hours if a node died](erased-bytes-outlive-a-dead-node.md)
- [An erased collection keeps the fields that the named version lacks](erased-collection-keeps-other-fields.md)
- [An entity still reads after it has been erased](erased-entity-still-reads.md)
- [An erasure answers 200 if an item's last holder but one has been erased](erased-holder-hides-an-earlier-one.md)
- [An edit to a list was rejected if its device heard first that an item had been erased](erased-item-empties-a-placing-edit.md)
- [Erasing again destroyed a spared item, if another had been given away and erased](erased-item-passes-for-a-spared-one.md)
- [An edit to a record that a restore has lost is emptied when a namesake is erased](erased-namesake-takes-a-lost-records-edit.md)
- [After a restore, the erasure of a namesake takes the values of an edit to another record](erased-namesake-takes-an-edit-after-a-restore.md)
- [An erasure lost track of a renamed object that had only lists in it](erased-object-has-only-lists.md)
- [An erasure of an object follows the wrong one, or loses it](erased-object-is-mistaken.md)
- [An erasure of an object follows the wrong one, if two have swapped names](erased-object-takes-anothers-name.md)
- [A device showed the children of an erased record without it](erased-record-leaves-children-on-show.md)
- [An erased record stayed on a tablet that had stopped following its space](erased-record-stays-in-kept-space.md)
- [To erase a deleted record of a union erased its live namesake](erasing-a-deleted-record-takes-its-namesake.md)
- [To erase a job took the edits of another that had had its id](erasing-a-namesake-that-moved-in.md)
- [A repeated erasure of a record that had been in one space twice returned early](erasure-ends-early-in-a-circle.md)
- [An erasure answers 200, though an item's former holder keeps its values](erasure-hides-a-former-holder.md)
- [An erasure left a file that arrived after its hash had left the log](erasure-misses-a-file-offered-late.md)
- [An erasure left a photo that its record had once named by a bare hash](erasure-misses-a-file-once-named-by-its-hash.md)
- [The erasure of a record with very many children took ever longer, and held up its shard](erasure-of-many-children-crawls.md)
- [An erasure of very many folders was one round, and a round with long ids held up its shard](erasure-of-many-folders-crawls.md)
- [To erase a record with very many rejected children held up its shard for seconds](erasure-of-rejected-children-stalls-a-shard.md)
- [An erasure purges a record before some of its children](erasure-purges-a-parent-before-its-child.md)
- [On short connections, `synced()` never ended if there were several questions about erasures](erasure-questions-start-again.md)
- [An erasure is refused for an item that another record with its id has received](erasure-refused-for-a-namesakes-item.md)
- [An erasure can be refused for an item of which it would leave nothing](erasure-refused-for-an-item-that-is-gone.md)
- [An erasure returned while an earlier space still had the record's values and served its photo](erasure-returns-before-first-space.md)
- [An item of an extracted list shows without its record, while that is being erased](erasure-shows-a-late-item-of-an-extracted-list.md)
- [An erasure empties the rejected edits to an earlier namesake and to its items](erasure-takes-edit-to-a-namesakes-item.md)
- [An erasure empties a rejected edit to another record's item that has had the same id](erasure-takes-edit-to-an-item-with-the-same-id.md)
- [An erasure empties a rejected edit to an item that lives on elsewhere](erasure-takes-edit-to-given-item.md)
- [An erasure empties a rejected edit to an item that was given on in a later space](erasure-takes-edit-to-item-given-on.md)
- [An erasure empties a record's log in an earlier space before that of its children](erasure-visits-an-earlier-space-twice.md)
- [A former crew's writer could take a record that only had the id of one that once moved](expired-guest-gives-a-claim.md)
- [The expiry of a parent gives its child's id to a namesake](expired-parent-passes-on-an-id.md)
- [Expiry can grow a log before the restore point of a recovery is noted](expiry-comes-before-a-restore-point.md)
- [The Expo example could not open a damaged database](expo-example-cannot-repair.md)
- [An upload or a download went on after its token had expired](file-outlives-its-token.md)
- [To save a whole record undid a colleague's change to a field that has no lens](fill-loses-its-base.md)
- [A rolled-back filter hid templates from a version that had derived their sort](filter-hides-records-from-a-formula.md)
- [In Firefox, a full quota was not recognised](firefox-full-quota-is-not-recognised.md)
- [In Firefox, the write after a full quota failed with another error](firefox-refuses-the-write-after-a-full-quota.md)
- [The first addition in boxes lost the loose items of a field that starts from another](first-box-loses-started-items.md)
- [A late write to an unwrapped field did not show, after somebody had reordered the list over HTTP](first-row-has-lowest-position.md)
- [A writer can divert a record's edits to a namesake that has left](forged-create-diverts-edits.md)
- [A forged identity diverts edits once both records have left](forged-identity-of-the-last-to-leave.md)
- [An edit is rejected if many devices have created its record](forgotten-alias-rejects-an-edit.md)
- [A form that was open across an amendment conflicted with the write that it showed](form-across-an-amendment.md)
- [A form that showed a rejected addition saves it, if nobody has written the field since the create](form-carries-a-rejected-item.md)
- [A form that showed a rejected edit still conflicted with its author](form-conflicts-after-a-dismissed-rejection.md)
- [An old app's form conflicts with a part that its own author wrote](form-conflicts-with-its-authors-part.md)
- [A form filled in another record that had taken the id, and nobody was told](form-fills-in-a-namesake.md)
- [A form conflicted with its author's edit that had been merged](form-on-a-merged-write-conflicts.md)
- [A form that showed a refused write conflicts with a value that its author had seen](form-on-a-rejected-write-blames-a-colleague.md)
- [A form that showed a rejected write conflicted with its author's earlier one](form-on-a-rejected-write-conflicts.md)
- [A form overwrote another record that had taken the id, and nobody was told](form-overwrites-a-namesake.md)
- [A form that is saved again adds its item a second time](form-saved-again-doubles-its-item.md)
- [After a restore, a form overwrote another tab's write with no conflict](form-trusts-a-cursor-from-before-a-restore.md)
- [After a clock was put back, a form missed a conflict or reported a false one](form-trusts-the-clock.md)
- [A form's addition to a set is dropped if the device has just received the same member](forms-addition-is-dropped.md)
- [A form's addition is dropped if that form has saved anything before](forms-second-save-is-dropped.md)
- [One formula in a table made each conflict of a long chain take some twenty reads](formula-stops-summaries.md)
- [A new child went from an old copy of its parent](forwarded-edit-leaves-a-stale-copy.md)
- [A write to a sum in fractions reads an eighth less than was written, if another edit is pending](fraction-on-top-reads-short.md)
- [A device that could write nothing sent nothing under a new token, or on its first connection](full-device-cannot-connect.md)
- [A gap was skipped for a run that had not met it](gap-skipped-for-another-run.md)
- [The Go client's first addition to an entity's sum overwrites a colleague's](go-addition-to-an-entity-overwrites.md)
- [The Go client shows a pending child in a space that its parent has only passed through](go-child-stays-after-two-moves.md)
- [Every Go device stopped syncing once a field had been erased](go-devices-stop-after-a-field-is-erased.md)
- [A Go client whose backlog was larger than its free room could stop syncing for good](go-download-rewrites-a-full-queue.md)
- [A Go device dropped a null that it wrote before its first download](go-drops-a-null-before-its-download.md)
- [A full Go client stopped sending once its feed had taken the reserve](go-feed-takes-the-reserve.md)
- [In the Go client, a form undid what had arrived since it was opened](go-form-undoes-a-colleagues-write.md)
- [A Go client whose storage was full of edits never got their verdicts](go-full-storage-never-drains.md)
- [A Go device that added an item to an array which it did not have removed the others](go-item-replaces-an-unseen-array.md)
- [Two Go devices that added the same tag shared one item](go-list-items-share-an-id.md)
- [The Go client could not make a rejected edit again safely](go-resent-edit-counts-twice.md)
- [In Go, a retry added an item again that a later change had brought along](go-retry-undoes-a-later-change.md)
- [A Go device showed a record without an edit that it had overtaken](go-shows-a-record-that-overtook-its-edit.md)
- [A Go device and the server showed one conflict with different sides](go-shows-another-reason-for-a-conflict.md)
- [The Go client wrote the values that an app only sent back](go-writes-unchanged-values.md)
- [A grandchild that is made while a record's departure is being saved stays on show](grandchild-made-as-a-record-leaves.md)
- [A new part took the place of a tested one, and was shown as tested](guessed-item-is-silent.md)
- [A device shows half of its edit to a job that moves](half-an-edit-shows-on-a-job-that-moves.md)
- [An amendment moved a repair whose create had been held](held-create-drops-its-pin.md)
- [A held edit conflicted with its own device's delete, and not with somebody else's](held-edit-blames-the-wrong-delete.md)
- [A held edit to a text is only kept although nothing has moved, if its device has another one held](held-edit-is-kept-without-a-move.md)
- [A deleter was not told of a held edit that the delete turned away](held-edit-meets-delete-in-silence.md)
- [A held edit removed what its author had put back, and lost words that she had kept](held-edit-undoes-what-was-put-back.md)
- [Held edits went on waiting after their record had been created](held-edit-waits-after-its-create.md)
- [An item that its author had removed appeared when its held addition was applied](held-item-returns-after-removal.md)
- [A held edit that reorders words misplaces a later word, if the record has moved](held-reordering-misplaces-a-word.md)
- [A word that a held edit added or cut is miscounted, if its record has moved since](held-word-repeated-after-a-move.md)
- [A word that a held edit added is there once, although its author wrote it twice](held-word-repeated.md)
- [The words of a held edit change places with later ones, if those between them are cut and the record has moved](held-words-swap-after-a-cut.md)
- [The words of a held edit come after those that were typed behind them, if the record has moved](held-words-swap-after-a-move.md)
- [A held edit undid part of what its own device had written since](held-write-overwrites-later-part.md)
- [A held edit undid what its own device had since written in an older version](held-write-undoes-an-older-version.md)
- [An entity could be erased or moved through a version that does not show its orders](hidden-order-revives-erased-entity.md)
- [The history of an item shows another item's change, and that of a union has no earlier values](history-of-a-composite-is-incomplete.md)
- [A paged history repeated the writes that a record had brought from another space](history-repeats-what-a-record-brought.md)
- [A rejected edit took effect through the next one in its HTTP request](http-batch-carries-rejected-change.md)
- [To copy a record over HTTP empties the original's lists](http-copy-takes-items.md)
- [An HTTP edit to an item or a first row forgot what its writer had seen](http-edit-forgets-what-it-saw.md)
- [An HTTP removal of an item that had moved unseen gave no conflict](http-removal-misses-a-move.md)
- [A removal over HTTP takes a colleague's unseen addition in silence](http-removal-of-unseen-addition.md)
- [Sending a record back over HTTP wrote 0 over a value that its version could not show](http-save-writes-stand-in.md)
- [An HTTP write on top of one that a restore has lost counts that twice](http-write-takes-in-lost-addition.md)
- [After a restore, an HTTP write to a lost record is applied to its namesake](http-write-to-a-lost-record-reaches-a-namesake.md)
- [A writer can divert the edits to a record that has yet to come](identity-forged-in-advance-diverts-edits.md)
- [An import changed the line endings within a cell, and cut a long fraction of a second](import-changes-line-endings.md)
- [An import that was run again overwrote a technician's change to an item](import-overwrites-an-item-of-an-array.md)
- [A create that may only add took an item back from the record to which it had been moved](import-takes-back-a-moved-item.md)
- [An item that was put in the middle of a list went to its end](inserted-item-goes-last.md)
- [An addition to an int reads one less than was written, if the sum is held in fractions that round](int-over-fractions-reads-short.md)
- [An item that an old app had moved changed its id when a new app moved it back](item-comes-back-under-another-id.md)
- [An addition that is made again doubles an item, if the device cannot prove that a change brought it along](item-is-doubled-for-want-of-proof.md)
- [A rule that reads `parent` refuses an item's rightful removal by an old app](item-leaves-list-under-no-parent.md)
- [Moving an item to another record dropped the fields that the mover could not see](item-move-drops-hidden-fields.md)
- [Moving an item dropped a field that only older apps have](item-move-drops-older-fields.md)
- [A late move of an item was rejected once its records had moved twice](item-move-is-rejected-after-two-moves.md)
- [A late move of an item is split in two when its records have gone to another space](item-move-is-split-between-spaces.md)
- [A late move of an item doubles it if its record has left and come back](item-move-is-split-by-a-return.md)
- [An item that two people moved ended in both records, and a move undid a colleague's change](item-moved-twice.md)
- [After a restore, the removal of an item is lost if its addition is sent again later](item-removal-overtakes-its-addition.md)
- [An item that an old app showed in two records ended in both](item-shown-twice-doubles.md)
- [Two old apps changed one item, and the list then had it twice](item-with-own-id-doubles.md)
- [Keeping a side of a conflict after a move undid a change that had merged](keep-after-move-undoes-merged-part.md)
- [Keeping a side of a conflict changed or deleted another record](keep-changes-a-namesake.md)
- [To settle a conflict changes another record's item with the same id](keep-changes-an-item-with-the-same-id.md)
- [To settle a conflict over an item that has moved makes a second item](keep-copies-a-moved-item.md)
- [To keep a side ignored an item that is empty, zero, false or null](keep-ignores-an-empty-item.md)
- [To settle a conflict over one item removes others](keep-removes-a-colleagues-item.md)
- [With three versions, `keep` removes an item with no key, or changes nothing](keep-removes-a-converted-item.md)
- [To keep a bystander's change removes an item that a move has brought](keep-removes-an-item-that-a-move-brought.md)
- [To keep an old app's change to an item with no key removes the item](keep-removes-an-item-with-no-key.md)
- [To settle a conflict takes an item that once had the same id](keep-takes-an-item-whose-id-was-reused.md)
- [To bring back a replaced item undid every other edit by old apps](keeping-a-doubt-undoes-other-edits.md)
- [A device that could write nothing stopped sending, if it had ever had an edit applied](kept-edit-stops-a-full-device.md)
- [A new app's edit misses an item with no key, or reaches another](keyless-item-is-missed-or-mistaken.md)
- [A download left out some conflicts of a very large record](large-chain-download-drops-conflicts.md)
- [A collection that is made from over 64 MiB of other records could not be read](large-composite-cannot-be-read.md)
- [A very large rejected edit kept the values of an erased child](large-edit-keeps-an-erased-child.md)
- [Edits of 1 MB without pause took another group's ack p99 past 250 ms](large-edits-slow-other-groups.md)
- [A small edit replaced a colleague's large one, although the two could merge](large-merges-overwrite.md)
- [An addition overwrote a sum, because the same edit had rewritten a long text](large-queued-edit-loses-all-bases.md)
- [A large rejected edit was not kept once anything had been erased](large-rejected-edit-is-not-kept.md)
- [The last writer is named as the loser of an item that came along, in an array that merges or has a long history](last-writer-is-named-as-the-loser.md)
- [A late change went to an item that had taken the place of its namesake](late-change-goes-to-a-namesake.md)
- [A late change to a removed item went to a similar one, and nobody was told](late-change-goes-to-a-similar-item.md)
- [A late create of a child goes to a namesake that has moved 64 times](late-child-goes-to-a-much-moved-namesake.md)
- [To clear an unwrapped field deleted a row that its author had never seen](late-clearing-deletes-unseen-row.md)
- [A tab that is held up deletes pending edits that a second restore has made necessary again](late-discard-ignores-a-second-restore.md)
- [A writer could erase a colleague's photo whose edit had yet to arrive](late-edit-erases-an-unnamed-file.md)
- [A late edit overwrote the child of a namesake that had moved 64 times](late-edit-follows-a-much-moved-namesake.md)
- [A late edit overwrote the child of a namesake that had moved](late-edit-reaches-a-moved-namesakes-child.md)
- [A late edit overwrote the child of another job that had taken the id](late-edit-reaches-a-namesakes-child.md)
- [An edit that came after 90 days changed a different job](late-edit-reaches-namesake-after-retention.md)
- [A late edit reads a space that its author may not](late-edit-reads-the-new-space.md)
- [A late edit changes the id of an item that the new space already had](late-edit-renames-item-of-new-space.md)
- [A late edit was rejected for changing the parent that its record had left behind](late-edit-to-other-parent.md)
- [An unwrapped sum read 5 where it should have read 7](late-first-row-replaces-a-sum.md)
- [A late move of a removed item took a similar one, and nobody was told](late-move-takes-a-similar-item.md)
- [A late removal of an item that was in another space did nothing, and nobody was told](late-removal-misses-a-strayed-item.md)
- [A late save of a whole record was forbidden, for naming the parent that it already had](late-save-repeats-a-parent.md)
- [Taking back a tag removed a colleague's equal one, after a third person's edit](late-undo-removes-addition.md)
- [After a migration, an old app's edit of one field of an item put back an earlier value of another](later-convert-undoes-part-of-a-write.md)
- [A cleared field of an item is filled in silence, if another version has written the list in between](later-write-hides-a-cleared-field.md)
- [The laws failed in one run of seven, on an array that nobody had written](law-expects-memory-of-a-hash.md)
- [Edits to a space that a device had left went unchecked to a node on an older disk](left-space-has-no-cursor.md)
- [A seat with no record took an id in another crew's space](unborn-seat-takes-an-id.md)
- [An HTTP update of one field was acknowledged and left out](lone-value-is-taken-as-sent-back.md)
- [A few edits of thousands of merging writes stalled a crewmate's device](long-chain-stalls-devices.md)
- [The long comparison of Go and TypeScript seemed to hang](long-comparison-cannot-end.md)
- [A late edit with a very long id could keep the search for it running for hours](long-item-id-stalls-the-search.md)
- [A count that went below zero lost its loose items, beyond a version in boxes](loose-items-lost-below-zero.md)
- [A new app added one item, and the oldest app lost five](loose-items-on-both-sides-of-boxes.md)
- [The author of an item's overwritten value is not told, if somebody has since changed another item](loser-of-an-item-is-not-told.md)
- [A loser was told again of the same loss while its version could not read the field](loser-told-twice.md)
- [A lost addition that was sent again vanished, if a colleague had added an equal item and changed it](lost-addition-is-taken-for-a-colleagues.md)
- [A retry leaves out its item on the word of a change that a restore has lost](lost-change-proves-an-item.md)
- [A create that is sent again overwrites a later record with its id, if that has moved](lost-create-follows-a-later-namesake.md)
- [A device does not set aside an applied edit that a second restore has lost](lost-edit-is-not-set-aside.md)
- [After a restore, a device shows an entity that it has deleted, and fails every write to it](lost-entity-cannot-be-written.md)
- [In Chromium, one lost file of a large row made every launch fail](lost-file-stops-a-launch.md)
- [In Firefox, one lost file of a large row made every launch fail](lost-file-stops-firefox.md)
- [An edit to a record that a restore has lost is applied to one that comes into the space later](lost-records-edit-reaches-a-newcomer.md)
- [A device forgot some of the ids that were in the way of one large edit](many-taken-ids-are-forgotten.md)
- [One key of a map made its record unreadable over HTTP](map-key-spoils-a-header.md)
- [An item was missing from its collection, or an edit went to another record, if an id looked like a marked one](marked-id-hides-a-row.md)
- [A writer could again keep a crew's records frozen, by moving one with many marks](marks-ahead-freeze-a-move.md)
- [After a file had been erased, a busy space took no more edits](measuring-after-an-erased-file.md)
- [A member that was put back into a set was missing, in silence](member-put-back-is-lost.md)
- [A merge takes away the space that indents a line](merge-takes-a-lines-indentation.md)
- [A device that has missed two restores hides the child of a lost parent](missed-restores-hide-a-child.md)
- [A move on top of two rejected ones doubled an item](move-after-two-rejected-moves.md)
- [A move leaves behind a file that only a default names](move-leaves-a-defaults-file.md)
- [A move changes the id of an item that the new space already had](move-renames-items-of-new-space.md)
- [A move replaced an item with the same id, whose own move had been rejected](move-replaces-a-namesake.md)
- [A deleted patient's readings come back when their facility moves](move-revives-hidden-child.md)
- [`move` waited for ever on a node that never answered](move-waits-for-a-frozen-node.md)
- [A moved child is hidden by an unrelated record of the new space](moved-child-meets-deleted-namesake.md)
- [A conflict was listed again after its record had moved](moved-conflict-listed-again.md)
- [An entity that is moved stays behind without its values](moved-entity-stays-behind.md)
- [A device that has moved an item has a conflict with itself after a relaunch](moved-item-conflicts-with-its-mover.md)
- [The id of a moved item outlives the erasure of its array](moved-item-id-outlives-its-array.md)
- [The rows of moved items counted against no quota](moved-items-escape-the-quota.md)
- [A device showed a wrong sum while its edit followed a record to another space](moved-pending-edit-reads-wrongly.md)
- [A record that had moved showed a rejected item](moved-record-shows-a-rejected-item.md)
- [A moved record with an unsent edit showed in neither space](moved-record-with-queued-edit.md)
- [A merge of notes dropped a newly written "not", and nobody was told](moved-word-drops-not.md)
- [A moved record is shown without its device's pending change, if another has taken its id](namesake-hides-a-pending-edit.md)
- [An item that had a namesake could lose its id to another space](namesake-item-hides-a-taken-id.md)
- [A retry leaves out its item, because of a conflict on another record with the same id](namesakes-conflict-drops-an-addition.md)
- [In a map or a nested array, a new item took a removed one's hidden field](nested-item-field-strays.md)
- [An old app gets round a rule on a list by way of an inner list](nested-orphan-gets-round-rule.md)
- [An item that an old app had added changed its id at its next edit](new-item-changes-its-id.md)
- [An edit to a new record that was held steady changed its namesake](new-steady-record-is-taken-for-its-namesake.md)
- [A new record that was held steady was taken to have left its space](new-steady-record-is-taken-to-have-left.md)
- [On a busy machine, an edit made after `setToken` in a second tab still went with the old token](new-token-loses-race-to-old-tab.md)
- [Between the news of a restore and the download, a device hid its colleagues' items](news-of-a-restore-hides-items.md)
- [A job could not move if its items were numbered from 1](numbered-items-stop-a-move.md)
- [An old app gets round a rule on an embedded list](old-app-gets-round-rule-on-list.md)
- [An old app overwrites, with no conflict, a change that its device's move has brought along](old-app-overwrites-what-its-move-brought.md)
- [An old app's addition that is made again still doubles an item, if other items come or go with it](old-apps-item-is-doubled-beside-others.md)
- [An old app's addition that is made again doubles an item](old-apps-item-is-doubled.md)
- [An old app's late change to a removed item goes to a similar one, and nobody is told](old-change-goes-to-a-similar-item.md)
- [Founders on early disks began a second history, although their seeds spanned the zones](old-copies-that-know-their-seeds.md)
- [A node on an old disk applied a command that the other replicas had refused](old-disk-applies-refused-command.md)
- [After an amendment, a form could overwrite a colleague with no conflict](old-lens-hides-a-forms-conflict.md)
- [An old removal doubled an item for a writer with no cursor](old-removal-doubles-an-item.md)
- [An old space keeps a late edit to an erased record's item, once it has dropped its log](old-space-keeps-edit-to-erased-item.md)
- [A replica whose state was replaced by an older copy could refuse a command that it had applied](older-copy-hides-what-was-applied.md)
- [Going back to an older SDK deleted the pending edits of an encrypted store](older-sdk-wipes-newer-store.md)
- [An addition included a rejected one, in a field that a lens had introduced](on-top-of-rejected-through-a-lens.md)
- [The server lists one clash twice, and devices keep the wrong one](one-clash-listed-twice.md)
- [The second of two forms of one HTTP writer undid the first](one-http-writer-two-forms.md)
- [An addition of one item added twelve](one-item-counts-as-a-box.md)
- [A box of stock replaced the loose items, if only one side of a partition was a sum](one-sided-sum-loses-its-remainder.md)
- [One subject could hold up everybody's unfinished moves and forwarded edits](one-subject-holds-up-left-moves.md)
- [One long value made the rest of a collection unreadable over HTTP](page-ends-at-a-key-too-long-to-ask-for.md)
- [A page that took over half its asker's wait to prepare still outlasted it](page-forgets-its-preparation.md)
- [A page that was slow to prepare could go on after its asker had given up](page-outlasts-its-asker.md)
- [A history in pages said less than a whole one about a record that had left and come back](paged-history-forgets-an-earlier-stay.md)
- [A panic while serving a stream to another node stopped the whole node](panic-in-a-peer-stream.md)
- [The edits that followed a rejected create overwrote a part of another collection's record](part-follows-a-refused-create.md)
- [A device shows a moved item twice while its change to it waits](pending-change-doubles-a-moved-item.md)
- [A pending change to a new child stops showing while its parent moves to and fro](pending-change-leaves-an-older-copy.md)
- [A pending child shows below another record that has taken its parent's id](pending-child-shows-below-a-namesake.md)
- [A pending child showed below an unrelated record that arrived in another space](pending-child-shows-in-another-space.md)
- [The history checker let a pending edit excuse a missing conflict](pending-edit-excuses-a-conflict.md)
- [A pending edit shows on another record with its id that has moved in](pending-edit-shows-on-a-namesake-that-moved-in.md)
- [A pending edit showed on another record that had taken the id](pending-edit-shows-on-a-namesake.md)
- [A device shows a pending whole cut otherwise than the server will store it](pending-whole-is-cut-otherwise.md)
- [A device that never stopped editing uploaded no photos](photos-wait-behind-endless-edits.md)
- [Pieces of a page stayed in the store after the download](pieces-outlive-a-download.md)
- [To reorder a list next to an erased item rejected the whole edit](placing-an-erased-item-rejects-the-edit.md)
- [A late edit to one of two namesakes panicked if the items were plain values](plain-namesakes-panic.md)
- [After a restore, positions cannot tell which record an edit is for](positions-cannot-tell-namesakes-apart.md)
- [After two restores, an edit to a lost record is rejected for ever, although a colleague has made that record again](positions-of-two-histories-are-compared.md)
- [The readers of an old space see the new one's values, if the writer may read both](readers-see-a-fetched-array.md)
- [A rebuilt SQLite file lacked edits that the app still had](rebuilt-file-lacks-edits-in-memory.md)
- [`reconnect()` did nothing in a tab that did not hold the connection](reconnect-in-second-tab.md)
- [A record whose id is `/` could not be read, moved or erased over HTTP](record-named-slash-is-out-of-reach.md)
- [After a second restore, a record that was sent again is taken for a namesake](record-sent-again-is-taken-for-a-namesake.md)
- [A disk from between two unsafe recoveries overruled the later one](recoveries-ordered-by-the-clock.md)
- [A device that catches up after an erasure shows a child without its parent](redaction-purges-the-stand-in.md)
- [The reference dropped a tracked cell that the specification keeps](reference-drops-a-cell-that-was-read.md)
- [A refused erasure named a space that the former holder had left](refusal-follows-one-move.md)
- [A refused erasure tells the admin to erase the wrong record](refusal-names-a-holders-namesake.md)
- [An acknowledged command could be refused on a word that a replica had given before it applied it](refusal-on-an-old-word.md)
- [A replica that had lost its vote could refuse a command on a word that no longer held](refusal-on-one-round-of-words.md)
- [After a bug in Apply, a shard waited for a voter that had never had the command](refusal-waits-for-a-voter-that-knows-nothing.md)
- [After a bug in Apply, a shard waited for a node that had long been down](refusal-waits-for-every-replica.md)
- [A change shows on a namesake, between the log's refusal of its create and the verdict](refused-create-shows-its-edits-on-a-namesake.md)
- [An edit that a restore gives a second chance is hidden until the download](refused-edit-is-hidden-after-a-restore.md)
- [Refused work took its cursor along to another space](refused-work-keeps-an-old-cursor.md)
- [A rejected addition still counted, after its record had moved](rejected-addition-counts-after-move.md)
- [A rejected change took effect through the next write to its field](rejected-change-comes-along.md)
- [A rejected change to an item comes along with a later one](rejected-change-comes-with-its-item.md)
- [An update is rejected because an earlier create of its record was](rejected-create-diverts-an-update.md)
- [A rejected HTTP edit that creates an item outlives the erasure of its record](rejected-create-of-an-item-outlives-erasure.md)
- [A rejected move takes effect through a later edit, if the other record's array was never set](rejected-move-doubles-item.md)
- [The Go client shows the rejected part of an edit after its verdict](rejected-part-stays-on-show.md)
- [To take back a rejected item removes a colleague's item with the same key](rejected-twin-is-taken-back.md)
- [Taking back the words of a rejected edit removed a colleague's equal ones](rejected-words-taken-back.md)
- [A space's rejections were not listed in the order in which they were made](rejections-are-listed-out-of-order.md)
- [A record that is given to a parent which has moved is left with neither](relinked-to-moved-record.md)
- [One small edit could stall a shard, and a large second move doubled its item](relocation-has-no-bound.md)
- [An edit of items that had moved could still hold its shard for seconds](relocation-holds-a-shard.md)
- [Replicas could note different ids for a moved item](relocation-keeps-wiped-memory.md)
- [An edit of two alike items that had moved could never be applied](relocation-panics-on-twin-items.md)
- [A remade record takes the edits to another, although the space has refused to merge the two](remade-record-takes-a-rivals-edits.md)
- [A tag that its author had removed stayed in the set](removal-cancelled-by-applied-addition.md)
- [Removing a tag dropped a colleague's unseen addition of it](removal-drops-unseen-addition.md)
- [After a restore, an item still came back in silence if either app was old, or the list had changed](removal-overtakes-an-addition-in-another-form.md)
- [After a restore, a removal is lost if its addition is sent again later](removal-overtakes-its-addition.md)
- [A machine that had been replaced was heard again once the other nodes had restarted](replaced-node-heard-after-restarts.md)
- [People were told that they had lost a part which nobody had fought over](replaced-write-shown-as-lost.md)
- [A new photo did not show in old apps, after the one before it was rejected](replacement-hides-behind-an-old-item.md)
- [With a small cache, a slow page of history was never answered](replay-never-ends-in-a-small-cache.md)
- [The work before a page of history or changes had no limit in time](replay-outlasts-its-request.md)
- [A slow page of changes was never answered if its own reads emptied the cache](replay-progress-is-pushed-out.md)
- [A command that had been acknowledged was refused when the log was replayed](replay-refuses-an-acknowledged-command.md)
- [After a restore, writes are rejected although no id has changed hands](replayed-write-is-taken-for-a-namesakes.md)
- [Replicas decide the first edit after an unsafe recovery in different ways](replicas-differ-after-a-recovery.md)
- [Installing the fix for a bug could make replicas differ, and lose acknowledged edits](replicas-differ-over-a-refused-command.md)
- [An erasure or a move takes a record of another collection than the one named](request-takes-record-of-other-collection.md)
- [A lost addition doubles its item, if it is sent again before the download of a second restore](resend-before-a-download-doubles-an-item.md)
- [An addition that is sent again does nothing if a second restore loses the change that brought its item](resent-addition-rests-on-a-lost-change.md)
- [A lost child that is sent again shows without its moved parent](resent-child-shows-without-its-parent.md)
- [A correction of a rejected figure subtracts in silence, if it is sent again after a restore](resent-correction-is-silent.md)
- [A create that is sent again takes the edits to a later record with its id](resent-create-takes-a-later-namesakes-edits.md)
- [An edit that was sent again was applied after the edits that had been made on top of it](resent-edit-falls-behind.md)
- [An edit that is made again is hidden, if its record has moved](resent-edit-is-hidden-after-a-move.md)
- [A lost edit that was sent again before the download was shown twice](resent-edit-is-shown-twice.md)
- [An edit that is sent again after a restore changes an earlier record with its id](resent-edit-reaches-an-earlier-namesake.md)
- [An item is there twice after a restore, if one version added it and another changed it](resent-item-is-doubled.md)
- [An item was there twice after a restore, if one version both added it and changed it](resent-item-meets-its-own-change.md)
- [After a full quota had drained, edits were still refused](reserve-blocks-edits-after-a-full-quota.md)
- [A member that was put back under another spelling is removed by somebody who had not seen that](respelled-member-put-back.md)
- [A word that is cut for the second time stays, in a race behind a lens that spells it otherwise](respelled-word-cut-again.md)
- [A respelled word that was written anew is cut in silence, if the colleagues' texts are far larger than the cutter's](respelled-word-in-a-long-text.md)
- [A word that was written anew under another spelling is cut by somebody who had not seen that](respelled-word-written-anew.md)
- [Ten offline moves made an array too large for a rule to read](restatements-hold-edits-under-a-rule.md)
- ["Apply again" could not restore a parent that had moved](restore-after-move-misses-parent.md)
- [An addition counts twice after a restore, if its field had no value in the backup](restore-counts-twice.md)
- [After a restore, a change to a rejected create reaches the record that has its id](restore-forgets-a-rejected-create.md)
- [A restored cluster did not know of the devices that were away](restore-forgets-absent-devices.md)
- [The news of a restore takes a pending edit off a record that has moved](restore-hides-an-edit-to-a-moved-record.md)
- ["Apply again" did not restore a record whose delete had cascaded](restore-ignores-cascading-references.md)
- [After a restore, a device shows its new child of a moved record in the space where that record was made](restore-leaves-a-child-at-home.md)
- [After a restore, a device shows its new child of a moved record without that record](restore-leaves-a-child-on-show.md)
- [A restore that loses two records with one id makes one record of them](restore-merges-two-namesakes.md)
- [A refused `restore` spoke of a table that nobody had made](restore-of-extracted-items-is-obscure.md)
- [After a restore, an edit is rejected because its author once failed to create its record's id](restore-revives-a-rejected-create.md)
- [After a restore, a device with a nearly full storage never sent its backlog](restore-rewrites-a-full-queue.md)
- [After a restore, a pending edit is applied to another record that has its id](restore-sends-an-edit-to-a-namesake.md)
- [Between the news of a restore and the download, a device showed an edit twice](restore-shows-an-edit-twice.md)
- [After a restore, an edit is split although its records are in one space](restore-splits-a-late-edit.md)
- [After a restore, a device that could write nothing sent nothing](restore-stops-a-device-with-no-room.md)
- [After a restore, an edit to an entity is rejected as missing, although every read shows it](restore-strands-an-edit-to-an-entity.md)
- [After a restore, a device shows a pending edit on a namesake in another space](restored-edit-shows-on-a-namesake-elsewhere.md)
- [After a restore that lost nothing, a device shows a pending edit on a namesake in its own space](restored-edit-shows-on-a-namesake-here.md)
- [An addition that is made again doubles its item, if the record has moved](retried-item-is-doubled-after-a-move.md)
- [The retry of a rejected addition doubles an item that a later change has brought along](retried-item-is-doubled.md)
- [A retried addition adds nothing if the pending change to its item is rejected too](retried-item-is-lost-with-its-change.md)
- [A retried item is taken for an equal one that a colleague has just added](retried-item-is-taken-for-an-equal-one.md)
- [A retried item loses its fields to a colleague's item with the same id](retried-item-yields-to-a-twin.md)
- [A retried edit to a text leaves a stray space](retried-text-gains-a-space.md)
- [A retried word comes back in the wrong order, if its device has replaced or copied the word beside it](retried-word-beside-a-later-one.md)
- [A word that a retried edit adds is there once, if its device has added the same word beside it](retried-word-is-there-once.md)
- [A job could never move again after a few large edits had been retried](retries-make-a-record-unmovable.md)
- [After a relaunch, a retry conflicts with the device's own earlier edit](retry-conflicts-with-its-own-device.md)
- [A retry is hidden for a moment if its record has left and come back](retry-is-hidden-after-a-round-trip.md)
- [A retry is hidden if its author has made its record anew](retry-is-hidden-on-a-record-made-anew.md)
- [A retry on a field that starts from another gives a wrong total, or loses words](retry-on-started-field.md)
- [A late edit is forbidden although its record has come back](returned-record-forbids-child.md)
- [A record could move without the rules having judged it](returning-record-moves-unjudged.md)
- [A word that a held edit removed is there twice if its author has typed it again](retyped-word-stays-twice.md)
- [A late removal of an item did nothing, after an old app had brought the item back](revived-item-loses-its-id.md)
- [After an array is written afresh, the author of a lost value is not told](rewritten-array-names-the-mover.md)
- [An addition lost its remainder behind a lens that rounds to fives](rounding-lens-is-not-noticed.md)
- [A rule on deleting a part guards nothing](rule-on-part-guards-nothing.md)
- [A rule refused the move of an item because of an op that the server had added](rule-refuses-a-restatement.md)
- [A rule refused the later of two moves because of a write that changed nothing](rule-refuses-an-emptied-write.md)
- [On a busy record, a part was replaced unseen and nobody was told](same-change-hides-loss-in-chain.md)
- [Of two conflicts with one winning value, only the last was listed](same-winner-hides-a-lost-value.md)
- [A move held a whole table of the new space in memory](search-for-item-ids-holds-its-table.md)
- [In a very large collection, a move could still change an item's id](search-for-item-ids-stops.md)
- [An amendment moved a repair that had been created twice](second-create-ends-a-pin.md)
- [A second process on a data directory deleted files of the first](second-process-disturbs-the-store.md)
- [An item is doubled if a second restore loses both its change and its repeated addition](second-resend-doubles-an-item.md)
- [After a restore, only the first of two additions that undo a removal is told of](second-resent-addition-undoes-a-removal.md)
- [A tab that was opened with a newer token sent its edits under the older one](second-tab-opened-with-newer-token.md)
- [An edit that wrote a text twice hid the word that a colleague had lost](second-write-hides-a-lost-word.md)
- [A merge of text dropped or moved words where two sentences end alike, in silence](sentences-that-end-alike.md)
- [`cluster status` said "settled" a moment before a replica had its vote back](settled-while-votes-change.md)
- [A shared tablet uploads the photo of an erased record, and the server keeps it](shared-tablet-uploads-erased-photo.md)
- [A pending edit vanished from a record when that moved on](shown-edit-vanishes-at-a-move.md)
- [An edit in a signed-out tab was sent as the user of another tab](signed-out-edit-sent-by-another-tab.md)
- [A record with a long id, or with many fields, had no row in PostgreSQL](sink-has-no-row-for-a-long-id-or-a-wide-record.md)
- [The sink sometimes could not start if a collection was named like an index](sink-index-takes-a-tables-name.md)
- [Erased values stayed in PostgreSQL while something near them was too large to read](sink-keeps-erased-values-in-a-gap.md)
- [A large collection could be read on an idle node, and was "too large" on a busy one](slow-composite-is-too-large.md)
- [Thousands of slow downloads left no memory for a large edit](slow-downloads-starve-large-edits.md)
- [A follower that applied more slowly than its leader kept its log for ever](slow-follower-keeps-its-log.md)
- [A small held edit to a text is rejected as too large after its record has moved](small-held-edit-is-too-large.md)
- [Erasing again still destroys some items that the erasure had spared](spared-item-goes-unrecognised.md)
- [One rejected HTTP edit could make every replica write 600 times its size](spellings-of-parent-fill-memory.md)
- [Two corrections to an address merge, and the street is gone](split-merge-drops-part.md)
- [A space that is being split gets no restore point at an unsafe recovery](split-space-misses-a-restore-point.md)
- [A split that was waiting for its parent copied it after `cluster abandon` had emptied it](split-copies-a-parent-that-abandon-emptied.md)
- [A write over a stand-in cut a text in another way, if another edit was pending](stand-in-is-written-first.md)
- [A technician was told of a conflict with an edit that had left her change alone](standing-change-shown-as-lost.md)
- [A device shows only the difference that it wrote to a field which starts from another](started-field-shows-difference.md)
- [After a restore, a device shows a lost addition in a sum that starts from another field](started-field-shows-lost-addition.md)
- [In Firefox, a tab that stops in the middle of a commit holds up the others](stopped-tab-blocks-firefox.md)
- [A tab that stopped while it read the store, or stored a file, held up the others](stopped-tab-blocks-reads-and-files.md)
- [A new app added a box of 12 to 29 items, and the old app read 36](sum-in-coarser-newer-units.md)
- [A sum in three units lost its remainder if an addition happened to fill the largest](sum-in-three-units.md)
- [On a link that kept dropping, `synced()` resolved while the device still held erased values](synced-before-erasures-on-short-connections.md)
- [A device said `synced` while it was being sent a download](synced-during-a-download.md)
- [After one person took back a tag, another could remove a colleague's in silence](take-back-ends-colleagues-share.md)
- [A conflict in a large text had neither side's text](text-clash-omits-values.md)
- [An item that three people move can end in two records](third-move-doubles-item.md)
- [An item is doubled if a third restore loses its addition and the change that once came before it](third-restore-doubles-an-item.md)
- [After three racing writes to an item, the first writer is shown the second's value as her own](third-writer-misquotes-the-first.md)
- [The audit's probe of tickets could wait for ever](ticket-probe-misses-a-refusal.md)
- [A pending child shows without its parent, if that has moved away and been erased](tombstone-is-taken-for-a-namesake.md)
- [After many writes by an old app, a new item took a removed one's hidden field](tracked-cells-limit.md)
- [A write to a part changes another field, whose merge had read that part](tracked-write-changes-a-merge.md)
- [After a race, an addition read one off, behind a lens that truncates fractions](truncated-sum-is-one-off.md)
- [One of two equal items goes with the other, and the conflict is hidden](twin-is-taken-for-a-restatement.md)
- [Two people added the same item, one took it back, and the other's went too](twin-item-goes-with-its-double.md)
- [Two people added the same item, and one took both back, if either app was new or a third had written](twin-item-of-another-version-goes.md)
- [Two items had one row, and devices disagreed on which it was](twin-items-share-a-row.md)
- [A deleter was told once of an edit that an HTTP request made several times](twin-refusals-listed-as-one.md)
- [A deleter was told of too few edits if several HTTP requests repeated one](twin-refusals-of-two-requests.md)
- [After two amendments, a change went to another item](two-amendments-send-a-change-to-another-item.md)
- [Two backups to one directory both succeeded, and left a damaged one](two-backups-spoil-each-other.md)
- [A deleter was told of only one of an HTTP request's edits that its delete turned away](two-refusals-listed-as-one.md)
- [The tests could fail on a machine that had never run them](two-suites-unpack-one-browser.md)
- [After `cluster destroyed`, two survivors could each take their own log for committed](two-survivors-decree.md)
- [A create that was applied but not acknowledged takes the edits to a later record with its id](unacknowledged-create-takes-a-namesakes-edits.md)
- [A part that was saved unchanged put an old value back, and nobody was told](unchanged-part-puts-old-value-back.md)
- [To save an item unchanged repeated half of its rejected move](unchanged-save-repeats-a-rejected-move.md)
- [A part that the newest version could not convert was put back by a write to another part](unconverted-part-overwritten.md)
- [An undo had no effect if it put back only a part of one word, number or choice](undo-inside-a-word.md)
- [Additions that cancelled out left a sum empty, although they had beaten the write that cleared it](undo-over-a-cleared-sum.md)
- [An old app's undo removed a colleague's addition, where only the new version merges the field](undo-through-a-lens-removes-addition.md)
- [After a restore, a chained conflict could be stored as its own predecessor](undone-conflict-follows-itself.md)
- [In a union, the id of an erased or moved record passes to its namesake](union-id-passes-to-namesake.md)
- [A device that was full leaves out a retry's item on the word of a change that a restore has lost](unkept-change-proves-an-item.md)
- [An old app corrects a serial number, and the plant moves into it](unmatched-parts-are-cut-afresh.md)
- [An edit showed one value until it was saved, and then another](unsaved-edit-on-top-shows-otherwise.md)
- [In a large table, an unseen order could still lose its customer](unseen-order-in-a-large-table.md)
- [An order had no customer, because it reached the server just before the customer was deleted](unseen-order-loses-its-entity.md)
- [A write to a field that is made from child rows is acknowledged and never shows](unwrapped-row-write-unseen.md)
- [`uploaded()` failed for a photo that had arrived](uploaded-fails-in-a-full-storage.md)
- [To save an unchanged value with `create` overwrites what the version cannot show](upsert-overwrites-unseen-detail.md)
- [A value that was only sent back replaced what its version could not show](value-that-is-sent-back-is-written.md)
- [An acknowledged edit is not shown until its lost record has come again](verdict-comes-before-a-lost-record.md)
- [After a restore, a verdict waits for the feed although the download has shown its edit](verdict-waits-after-its-download.md)
- [A verdict with thousands of taken ids stalls a device](verdict-with-many-taken-ids-stalls-a-device.md)
- [A push with many rejections got no verdict while downloads filled the links between nodes](verdicts-wait-behind-downloads.md)
- [A device hides an item that it is sending again, after a second restore](waiting-addition-is-hidden-after-a-second-restore.md)
- [A device whose storage is full stops sending at a retry that waits](waiting-retry-stalls-a-full-device.md)
- [The simulator took a shard for whole a moment before a replica had its vote back](whole-before-the-vote-is-back.md)
- [A whole save did not undo its writer's held edit](whole-save-leaves-a-held-edit.md)
- [An old app corrects the number of a flat, and the city becomes "5 High St"](whole-write-recuts-parts.md)
- [A device shows the new children of a moved record that it withholds](withheld-record-shows-children.md)
- [A word that is cut for the second time stays, if its author has missed over 16 KiB of additions](word-cut-again-far-behind.md)
- [A word that is cut for the second time stays, if the first cut was rejected and a colleague has written meanwhile](word-cut-again-in-a-race.md)
- [A word that is cut for the second time stays, if the first cut was rejected](word-cut-again-stays.md)
- [A word that was written again never arrived, if its first edit had been rejected](word-written-again-is-lost.md)
- [A word that was written anew is cut in silence, if over 16 KiB have been added since](word-written-anew-long-ago.md)
- [After an addition had overflowed, its author wrote 0 and read a huge number](write-after-an-overflow-on-top.md)
- [A write to an unwrapped field was rejected, because an earlier edit had been](write-after-rejected-first-row.md)
- [A late write to an unwrapped field stayed hidden behind a row with the position `0`](write-behind-hand-picked-position.md)
- [A late write to one array was lost if its edit removed an item from another](write-is-taken-for-a-claim.md)
- [A text that followed its record back replaced a colleague's words](write-loses-its-base-on-the-way-back.md)
- [A write to a sum that did not translate is added to the hidden figure, if another edit is pending](write-on-top-of-an-untranslated-sum.md)
- [A writer could have a photo that had moved away counted as erased, which emptied others' edits to it](writer-erases-a-moved-child.md)
- [Each edit of many writes to a long chain blocked a colleague for seconds](writes-to-a-long-chain.md)

## Closed with the second core

These were open in release 0.1. Each is gone, or its user is now told: see [their outcomes and tests](../known-issues-of-0.1.md).

- [An amendment did not repair an item that was moved to another record](amend-misses-a-moved-item.md)
- [An amendment does not repair an item that has come back, if its removal had dropped its cell](amend-misses-an-item-whose-cell-has-gone.md)
- [A write whose `seen` is a bare position changes a record that a restore has brought back](bare-position-hides-a-lost-namesake.md)
- [An HTTP edit that changes an item and deletes it misses a move in silence](change-and-delete-miss-a-move.md)
- [A change to one item was a conflict with four writes to other items](change-to-an-item-conflicts-with-seed-12100.md)
- [The check of clashes does not judge where an item is, if its episode has any conflict](clashes-check-excuses-a-misplaced-item.md)
- [A cleared field of an item is filled in silence, if four others have written the list in between](clearing-behind-four-writes.md)
- [A colleague's change to an item is taken for an equal one that was rejected](colleagues-change-is-taken-for-a-rejected-one.md)
- [A form that is saved again from a fresh copy adds its item a second time](copied-form-doubles-its-item.md)
- [A correction of a figure that no rule refuses counts as a difference](correction-counts-as-a-difference.md)
- [A create of an item whose parent has come back is a conflict with its author's own earlier write](create-below-a-returned-parent-conflicts-with-its-author.md)
- [A pending create merges with a record that its author saw leave, if that comes back first](create-merges-with-a-returned-record.md)
- [A delete conflicts with writes that its author saw, if a record below has been deleted](delete-above-a-deleted-child-conflicts.md)
- [A delete hides a covered write below a record that a colleague has deleted and restored](delete-hides-a-write-below-a-restored-record.md)
- [A write that the server disputes overwrites its field, if more than four others have written that](disputed-write-overwrites-many.md)
- [One run of restores ended with an edit on a namesake](edit-ends-on-a-namesake-with-seed-11551.md)
- [An edit that was rejected before its record was made again outlives that record's erasure](edit-kept-before-a-remaking-outlives-erasure.md)
- [An edit that was made on a rejected create is hidden on a newcomer that a download has brought](edit-on-a-rejected-create-is-hidden-after-a-download.md)
- [A chain of merges that nobody ends fills the quota of its record](endless-chain.md)
- [An erasure empties a rejected edit to another item that its record has had under the same id](erasure-takes-edit-to-an-earlier-item.md)
- [An erasure empties a rejected edit to an item that was given on, if another with its id has been erased](erasure-takes-edit-to-an-item-given-on.md)
- [A field of an array's items cannot be erased](field-of-item-cannot-be-erased.md)
- [A retry is hidden on a record that was made anew, if it had been forbidden](forbidden-retry-is-hidden.md)
- [A form that saves a second value from the same shown record adds its item again](forms-second-value-doubles-its-item.md)
- [In Go, a form that showed a dismissed edit conflicts with a write that its user had seen](go-form-conflicts-after-a-dismissal.md)
- [In Go, a retry does not wait for a pending change to its item](go-retry-does-not-wait.md)
- [A held edit to an old version's array is not undone by a later edit to its item](held-edit-to-an-older-array-is-not-undone.md)
- [A valid HTTP edit to the items of a moved record is rejected as `invalid`](http-edit-to-moved-items-is-invalid.md)
- [An HTTP writer that uses two versions has a needless conflict with itself](http-writer-conflicts-with-itself.md)
- [An addition to an int over fractions reads one off, if it is on top of a pending edit or crosses zero](int-on-top-reads-one-off.md)
- [A late change to an item with no key can go to a similar one, and nobody is told](late-change-goes-to-a-more-alike-item.md)
- [A writer can erase a file that an admin has uploaded and has yet to name](late-edit-erases-an-admins-file.md)
- [A round of the long test of agreement exceeds its limit on a busy machine](long-agreement-test-passes-its-limit.md)
- [After dozens of changes to other items, the author of an overwritten value is not told](loser-of-an-item-is-forgotten.md)
- [After a restore, an HTTP edit is rejected because another record's id had changed hands](lost-cursor-rejects-a-bystanders-edit.md)
- [A move is refused because two items have one id that no app chose](move-is-refused-for-a-derived-id.md)
- [A device does not always recognise an item that has moved](moved-item-is-not-recognised.md)
- [An edit can reach the wrong one of two moved items that have one id](namesakes-are-confused.md)
- [An ordinary move out of a busy array was rejected](ordinary-move-meets-the-bound.md)
- [A late edit is forbidden, if it links two records that reached one space by different ways](parents-by-different-ways.md)
- [After a restore, a device hides a pending edit if the record that will take it has moved](pending-edit-is-hidden-where-a-device-cannot-tell.md)
- [A rejected change comes along with its item after a move or an upgrade](rejected-change-comes-from-afar.md)
- [An old app's late removal of an item with no key does nothing if a colleague has changed all of it](removal-of-a-wholly-changed-item.md)
- [A late edit is rejected for removing an item that is now in another space](removal-of-an-item-in-another-space-is-rejected.md)
- [A value that repeats another version's pending write is left out](repeat-of-another-versions-write-is-left-out.md)
- [After a restore, a device hides a pending create that will merge, if its id has been used before](resent-create-is-hidden-on-a-successor.md)
- [A space does not always know where the history of a create's author parted from its own](restore-point-is-missing-or-ambiguous.md)
- [A retry doubles its item if another record has had its record's id](retried-item-is-doubled-beside-a-namesake.md)
- [An addition that is made again doubles its item, if the change that brings it along is in another space](retried-item-is-doubled-while-its-change-travels.md)
- [A retried word comes back in its first place, though its device has moved another word past it](retried-word-is-passed.md)
- [After a restore, a retry is hidden if its record had moved into its space and has left again](retry-is-hidden-after-a-restore-and-two-moves.md)
- [A create still overwrites a returned record in silence after 64 more departures, or beyond 256 fields](returned-record-is-overwritten-beyond-two-limits.md)
- [After an array is written afresh, some authors of lost values are still not told](rewrite-drops-an-authors-cell.md)
- [An array that was written afresh still grew too large for a rule to read](rewritten-array-outgrows-a-rule.md)
- [To keep a side over HTTP can copy an item, or fail to name it](side-of-an-item-is-kept-by-hand.md)
- [A small edit is rejected as `too_large`, because its space is too large to search](small-edit-is-too-large-for-a-search.md)
- [A new app's removal of a much changed item does nothing, and its change reaches one of two replacements](stranger-is-misjudged.md)
- [A busy space's stream of changes stalls on an overloaded machine](stream-of-a-busy-space-stalls.md)
- [A device that does not remember a departure lets its create merge with that of the record which left](successor-of-a-forgotten-record.md)
- [Two forms in one request of two versions overwrite each other with no conflict](two-forms-in-a-mixed-request.md)
- [A value that is sent back with no base is written, if its record has moved](value-is-sent-back-to-a-moved-record.md)

## Found by independent tests of release 0.2 and of its fixes

A file says so if its bug is still open.

- [A rejected edit that an admin applied silently overwrote its writer's later one](applied-rejection-overwrites-its-authors-later-edit.md)
- [A follower never added a point in a bucket with Object Lock](backup-fails-in-a-locked-bucket.md)
- [One failed upload in a hundred stopped all restore points](backup-stalls-on-rare-s3-errors.md)
- [A base for one field of a row hid the overwrite of another](base-for-one-field-hides-an-overwrite-of-another.md)
- [Half a second of 404s deleted every earlier restore point](brief-404-deletes-restore-points.md)
- [A repeated create took an item out of another record](create-of-a-deleted-record-takes-another-records-item.md)
- [A node behind a proxy founds an empty cluster when its volume is not mounted](empty-disk-behind-a-proxy-founds-a-cluster.md)
- [An empty token opened a shared tablet as its last user](empty-token-opens-a-shared-tablet-as-its-last-user.md)
- [An export lacked a job that moved while it ran](export-leaves-out-a-record-that-moves.md)
- [An export passed off 0 as a depth that it could not translate](export-writes-null-for-an-untranslated-value.md)
- [Spaces whose events failed held up the healthy ones](failing-spaces-stop-the-whole-webhook.md)
- [A device said that it had synced while erased values stayed in its file](failure-to-scrub-a-device-is-swallowed.md)
- [A `false` that a program sent back with its base replaced a newer status](false-sent-back-with-its-base-is-written.md)
- [The Go client kept a space that it was denied, and showed it to every user](go-keeps-an-erased-record-of-a-denied-space.md)
- [A guarded field was cleared by an op that crossed a partition](guarded-field-cleared-across-a-partition.md)
- [The history of a listed entity answered 404](history-says-a-listed-entity-does-not-exist.md)
- [A change in an ignored column doubled every record of a file with no ids](ignored-column-doubles-imported-records.md)
- [A null inside an item made its row bad](import-refuses-a-null-inside-an-item.md)
- [An import stored what the database's settings made of its values](import-rounds-floats-from-postgres.md)
- [A revert that left the script's damage on show exited with 0](incomplete-revert-succeeds.md)
- [Adding a step at the front over HTTP undid a colleague's reordering](insert-undoes-a-colleagues-reordering.md)
- [An item that a program moved between two lists lost its hidden fields](item-moved-between-whole-lists-loses-hidden-fields.md)
- [A provider's key was dropped for a fault in its certificate](jwks-key-with-a-negative-serial-is-dropped.md)
- [To keep a side of a wrapped array dropped an item that both sides had](keep-drops-an-inspector-whom-both-sides-had.md)
- [A kept location read null](kept-location-reads-null.md)
- [A list that had been an array lost an item which the writer had not seen](list-made-from-an-array-loses-an-unseen-item.md)
- [A move from a version that was rolled back empties a list](move-after-a-rollback-empties-a-list.md)
- [A nested `set` wiped the rest of an object in a row](nested-set-wipes-the-rest-of-an-items-object.md)
- [A new check showed the finding of one that had been dropped](new-item-inherits-a-dropped-items-hidden-values.md)
- [An old app's correction moved the city into the postcode](old-apps-correction-moves-the-city-into-the-postcode.md)
- [An old app's new child outlives the erasure of its parent](old-apps-new-child-of-an-erased-record-is-applied.md)
- [An old app's new child stays behind when its parent has moved](old-apps-new-child-stays-behind-a-move.md)
- [A rejected addition to a wrapped array took effect through the next edit](rejected-addition-to-a-wrapped-array-takes-effect.md)
- [An item that was removed from a wrapped array came back, and nobody was told](removed-inspector-comes-back-untold.md)
- [A node whose disk is from before an unsafe recovery reads one field as another](returned-disk-keeps-a-given-up-version.md)
- [A revert deleted a site that an array of references named](revert-deletes-a-record-named-in-an-array.md)
- [A revert deleted a colleague's item with the script's new job](revert-deletes-an-older-item-with-a-new-record.md)
- [A revert listed a visit as in use, and deleted its job](revert-hides-a-record-that-it-lists-as-in-use.md)
- [A revert put a visit back below a deleted job, and hid its report](revert-puts-a-child-under-a-deleted-parent.md)
- [A cascade that was rolled back still rejects edits](rolled-back-cascade-still-rejects-edits.md)
- [A new row of an extracted array lacked its default](row-of-an-array-ignores-its-default.md)
- [A closed job's photos were replaced by moving them through an open job](rule-is-dodged-by-moving-an-item.md)
- [A search over HTTP missed Greek words in another case](search-misses-greek-in-capitals.md)
- [The sink never finished in a database that publishes all its tables](sink-hangs-in-a-published-database.md)
- [The sink stored the last instant of a year as the first of the next](sink-rounds-a-time-into-the-next-year.md)
- [Both sinks stayed with a node that had lost its peers](sinks-stay-on-a-cut-off-node.md)
- [A stale save over HTTP brought back an item that a colleague had removed](stale-array-quietly-brings-back-a-removed-item.md)
- [A stale delete silently hid a note from another form of the same program](stale-delete-hides-another-forms-work.md)
- [A stale save over HTTP brought back a tag that a colleague had removed](stale-list-quietly-undoes-a-removal.md)
- [A street vanished from a split address after a rejected edit](street-vanishes-after-a-rejected-edit.md)
- [By default, tokens and records crossed the network in the clear](tokens-cross-the-network-in-the-clear.md)
- [An edit to an unwrapped field is rejected for good after a move](unwrapped-field-is-rejected-for-good-after-a-move.md)
- [A write to an unwrapped field silently overwrote the second item](unwrapped-field-overwrites-the-second-item.md)
- [An upsert destroyed a visit that the file had given to another job](upsert-destroys-an-item-that-changes-rows.md)
- [An import overlooked a key that had gone from an item's map](upsert-misses-keys-removed-inside-an-item.md)
- [An unchanged file blanked a computed field on its second night](upsert-of-the-same-file-blanks-computed-fields.md)
- [A rule on values was skipped when a child changed parents](valid-rule-skipped-when-a-child-changes-parent.md)
- [A list that was saved with `seen` had its items twice](whole-list-with-seen-doubles-its-items.md)
- [Saving a job's title over HTTP undid the work on its list's items](whole-record-save-undoes-work-on-list-items.md)
- [One round with a wrong clock deleted the earlier restore points](wrong-clock-deletes-restore-points.md)
- [The loss of one zone's disks loses acknowledged edits, if another zone has been down for 30 s](zone-loss-takes-a-quorum-after-an-outage.md)
- [A sum kept the figure of a wrong formula after the amendment](amended-formula-stays-wrong-under-an-increment.md)
- [An amendment changed values that release 0.2 had decided, although its lens had no part in them](amendment-after-the-upgrade-changes-a-sum-of-0.2.md)
- [An amendment undid the keeping of a field that no lens touched](amendment-undoes-a-keep-of-another-field.md)
- [The check of ordinary use took a kept value for a silent loss](checker-misses-a-kept-value-of-a-third-person.md)
- [Clearing an unwrapped field deleted its item's other fields](clearing-an-unwrapped-field-deletes-the-item.md)
- [A node runs on a copy of another's disk, and never starts its own replicas](cloned-disk-runs-as-another-node.md)
- [A connected device is not told that its held edit was refused](connected-device-is-not-told-that-a-held-edit-was-refused.md)
- [Every Restore in the console opened a conflict that could delete the record again](console-restore-opens-a-false-conflict.md)
- [The console said "Kept" for a value that had given way](console-says-kept-for-a-value-that-was-not.md)
- [A copy of a job took an item that a colleague had removed from the original](copy-of-a-job-takes-the-originals-removed-item.md)
- [The delete of a row was dropped after an offline upgrade](delete-after-offline-upgrade-is-dropped.md)
- [A device kept the photo of a rejected edit to an erased record](device-keeps-the-photo-of-a-rejected-edit.md)
- [A device on brief connections never finishes downloading a large record that keeps being folded](download-of-a-large-busy-record-never-ends.md)
- [An item that an old app dragged to another section lost its photo in silence](dragged-item-loses-hidden-fields.md)
- [Nothing told of a record that an `embed` cannot show](embed-hides-a-record-with-no-parent.md)
- [An erased field came back in a rejected HTTP edit](erased-field-returns-in-a-rejected-http-edit.md)
- [Erased values of a list stayed in a rejected edit's base](erased-list-values-stay-in-a-rejected-edits-base.md)
- [An erased photo was back after a restore](erased-photo-is-back-after-a-restore.md)
- [An erased photo stayed after its job had come back](erased-photo-stays-after-a-job-came-back.md)
- [An erased photo stayed in an adopted store](erased-photo-stays-in-an-adopted-store.md)
- [An erasure deleted the unsent photo of a job in another space](erasure-deletes-the-unsent-photo-of-another-job.md)
- [An erasure destroyed the photo of another job that had moved](erasure-destroys-the-photo-of-another-moved-job.md)
- [The example app lost typed text on a reload, and its upgrade with its tab](example-loses-typed-text-on-a-reload.md)
- [A row's update that failed was half applied](failed-row-update-is-half-applied.md)
- [A forbidden edit is not retried after an upgrade](forbidden-edit-is-not-retried-after-an-upgrade.md)
- [A forbidden increment is never retried](forbidden-increment-is-never-retried.md)
- [A form that moved an item undid a colleague's work on it](form-that-moves-an-item-undoes-a-colleagues-change.md)
- [A Go form of a union wrote to another record](go-form-of-a-union-writes-another-record.md)
- [A Go app's open form overwrote a newer status in silence](go-open-form-overwrites-a-newer-enum-value.md)
- [A held edit loses its change inside a map or an array](held-edit-loses-its-change-inside-a-map-or-array.md)
- [An item of a held save outlived its writer's later save](held-list-item-outlives-a-later-save.md)
- [Two runs of a revert that a rule held took 500 off twice](held-revert-is-applied-twice.md)
- [An increment of an empty sum kept a rejected amount](increment-on-an-empty-sum-keeps-a-rejected-amount.md)
- [A keep doubled an item that had moved out of an array which was saved over HTTP](keep-misses-an-item-that-left-a-whole-array.md)
- [To keep a side of a map undid a colleague's change to another key](keep-on-a-map-undoes-another-key.md)
- [A child that is kept when its job is deleted cannot be edited](kept-child-of-a-deleted-job-cannot-be-edited.md)
- [A kept delete told colleagues whose work it had seen](kept-delete-tells-those-whom-it-had-seen.md)
- [A late edit to an expired record lands on a new one](late-edit-to-an-expired-record-lands-on-a-new-one.md)
- [A program's correction of a rejected figure had no conflict if its record had moved](late-http-sum-after-a-rejection-has-no-conflict.md)
- [A late writer who overwrites work on a moved job is not told](late-overwriter-of-a-moved-job-is-not-told.md)
- [A late photo never reaches a job that has moved twice](late-photo-never-reaches-a-job-that-moved-twice.md)
- [One unreadable sector makes a node exit at every start](lost-sector-in-the-log-stops-every-start.md)
- [A move did not use the app's own `fetch`](move-ignores-the-apps-own-fetch.md)
- [A move reported success when a captive portal answered it](move-succeeds-at-a-captive-portal.md)
- [A moved job shows without its list](moved-job-shows-without-its-list.md)
- [A moved record finds its entity blank](moved-record-finds-its-entity-blank.md)
- [A new item took the hidden values of the one that it replaced, although its app keeps ids](new-item-among-named-ones-takes-hidden-values.md)
- [A member refuses to restart once it has fewer seeds than replicas](node-refuses-to-restart-with-fewer-seeds.md)
- [An edit to a record that release 0.1 had moved could not return after a restore](old-edit-to-a-moved-record-cannot-return.md)
- [One killed node stops a busy cluster, for minutes after it is back](one-killed-node-stops-the-cluster.md)
- [One call of move() moves a record twice](one-move-call-moves-the-record-twice.md)
- [A sync behind an open form let it overwrite a newer status in silence](open-form-overwrites-a-newer-enum-value.md)
- [A sync behind an open form let it remove a colleague's photo in silence](open-form-removes-an-unseen-photo.md)
- [Heavy overload stops all verdicts, with no fault](overload-stops-all-verdicts.md)
- [A user's own order blocked her delete of its customer](own-offline-reading-blocks-an-entitys-delete.md)
- [Deleting a bill cleared the cost of a job that had none](part-delete-clears-the-other-side.md)
- [A parted edit took effect through the next one, and its retry counted twice](parted-edit-leaks-and-its-retry-counts-twice.md)
- [The photo of an erased field was uploaded and kept](photo-of-an-erased-field-is-uploaded-and-kept.md)
- [A full record refused the delete of one of its rows](quota-rejects-the-delete-of-an-item.md)
- [Reads stop after an election, if two disks of three are nearly full](reads-stop-on-nearly-full-disks.md)
- [Two rejected saves of a list lost a removal when they were applied in order](rejections-applied-in-order-lose-a-removal.md)
- [An entry of a map lost its hidden fields in silence when an old app renamed its key](renamed-map-key-loses-hidden-fields.md)
- [An admin's repeated apply counts twice after a move](repeated-apply-counts-twice-after-a-move.md)
- [A restored cluster served an erased field for some seconds](restore-at-serves-an-erased-field.md)
- [A restore counted the first figure of an empty sum twice](restore-counts-the-first-figure-of-a-sum-twice.md)
- [A restore erased a photo that another record named](restore-erases-a-photo-that-another-record-names.md)
- [A restore garbles a merged text](restore-garbles-a-merged-text.md)
- [A restore loses a change inside a map or an array](restore-loses-a-change-inside-a-map-or-array.md)
- [A restore of release 0.1 brought back an erased record that had moved](restore-of-0.1-brings-back-an-erased-record-that-moved.md)
- [A restore of release 0.1 erased another record](restore-of-0.1-erases-another-record.md)
- [A restore undoes the reordering of a list](restore-undoes-the-reordering-of-a-list.md)
- [A form deleted a photo from another job in silence after a relaunch](restored-form-deletes-a-photo-from-another-job.md)
- [A form that only appended undid a reordering after a relaunch](restored-form-undoes-a-colleagues-reordering.md)
- [A row's form wiped a colleague's nested items after a relaunch](restored-row-form-wipes-a-colleagues-nested-items.md)
- [A disk from before an unsafe recovery keeps the last write that was given up](returned-disk-keeps-its-last-write.md)
- [A revert after a restore deleted a colleague's work, or turned her 12 into -478](revert-after-a-restore.md)
- [A revert succeeded with the script's title still on show](revert-calls-damage-harmless-that-still-shows.md)
- [A revert deleted a site that a job went on naming](revert-deletes-a-site-that-stays-named.md)
- [A revert emptied a map that a later version shows as an array](revert-empties-a-map-that-a-convert-makes-an-array.md)
- [A revert skipped records that showed, and left a new one on show](revert-takes-a-parent-in-one-version-for-all.md)
- [A review left out misled edits to records that had moved](review-omits-edits-to-moved-records.md)
- [An unsafe recovery undid revocations and erasures](revoked-token-works-after-abandon.md)
- [A revoked token worked after a restore with a lagging node's directory](revoked-token-works-after-since-a-lagging-node.md)
- [Two replacements of one word were joined, and nobody was told](rival-words-are-joined-with-no-conflict.md)
- [A row's form overrode a colleague's move in silence](row-form-overrides-a-colleagues-move-untold.md)
- [A form's new items were dropped from the save that followed a failed one](save-after-a-failed-save-drops-the-new-items.md)
- [A form's new items were dropped from the save that followed a rejected one](save-after-a-rejected-save-drops-the-new-items.md)
- [A form's new items were dropped from the save that followed `checkRules`](save-after-check-rules-drops-the-new-items.md)
- [A form's second save could not take a value back, and said that it had](second-save-cannot-take-a-value-back.md)
- [A form's second save doubled the item that it had added](second-save-doubles-a-list-item.md)
- [A form's second save brought back a member that a colleague had removed](second-save-undoes-a-colleagues-removal.md)
- [An edit that was to be set aside was applied when its author's access returned](set-aside-edit-is-applied-when-access-returns.md)
- [Edits that were set aside came back after an unsafe recovery](set-aside-edits-return-after-abandon.md)
- [A second restore of one backup forgot that edits had been set aside](set-aside-is-forgotten-by-a-second-restore.md)
- [A restore forgot the edits that release 0.2 had set aside](set-aside-of-0.2-is-forgotten-after-the-upgrade.md)
- [A figure that was typed over the default of a sum lost that default](sum-loses-its-default.md)
- [A tablet kept a photo that was erased as its upload ended](tablet-keeps-a-photo-erased-during-its-upload.md)
- [A field that a TanStack draft deleted stayed as it was](tanstack-drops-a-cleared-field.md)
- [Two items with one id in a list quietly became one](two-items-with-one-id-become-one.md)
- [Two recounts of 12 made a stock of 500 read -476, and nobody was told](two-recounts-make-a-sum-negative.md)
- [An item that an old app removed and put back lost its photo](undone-removal-loses-hidden-fields.md)
- [The upgrade forbade an edit that was adding a child to a moved record](upgrade-forbids-a-late-edit-that-adds-a-child.md)
- [An edit from release 0.1 landed on another item](upgraded-edit-lands-on-another-item.md)
- [An edit from release 0.1 missed its author's own new record](upgraded-edit-misses-its-own-new-item-in-a-moved-job.md)
- [A move from release 0.1 took another item](upgraded-move-takes-another-item.md)
- [After a whole copy, a new leader could have other claims than the old one](whole-copy-gives-a-follower-other-claims.md)
- [A whole form that was saved by id deleted a colleague's photo in silence](whole-form-by-id-deletes-a-colleagues-photo.md)
- [A figure that was typed three times was added three times](automatic-retry-multiplies-a-sum.md)
- [A row that a rule refused still took another job's visit](bad-row-of-an-upsert-still-moves-an-item.md)
- [An overloaded leader remembers more than `--indexed-ids` allows](busy-spaces-escape-the-memory-limit.md)
- [The last edit of a closing tab was neither shown nor sent by the others](closed-tabs-last-edit-stays-unsent.md)
- [A create silently overwrote a record that a colleague had just restored](create-overwrites-a-restored-record.md)
- [A device said that it was synced although it had found damaged records](damage-is-forgotten-if-its-note-fails.md)
- [Devices get no verdicts from a node that has lost all its links but one](devices-wait-on-a-node-with-one-link-left.md)
- [A tablet that its own photos had filled could never free them](disk-filled-by-photos-is-never-freed.md)
- [Only the last 64 writers of a value were told of its loss](early-writers-of-a-value-are-not-told.md)
- [Live edits wait for many seconds after a version is published or a leader changes](edits-are-charged-for-waiting.md)
- [An export broke off because a busy space had trimmed its log](export-fails-when-a-busy-spaces-log-is-trimmed.md)
- [An export left out a space's site after a job had moved there](export-leaves-out-an-entity-when-a-job-moves.md)
- [After a failed `setToken`, a tablet's only user saw nothing until she was online](failed-set-token-locks-the-only-user-out.md)
- [Tests of the SDK hung if they ran after the tests of tabs](fake-timer-outlives-its-test.md)
- [Two processes that opened a new SQLite file at once could fail](first-open-by-two-processes-fails.md)
- [One flipped bit in SQLite's journal dropped twenty saved edits without a word](flipped-bit-in-wal-drops-edits-untold.md)
- [On a full disk, the app could not open to send its edits](full-disk-keeps-the-app-from-opening.md)
- [A Go client's 257th space stopped all syncing](go-257th-space-stops-all-syncing.md)
- [On a nearly full disk, the Go client tried to copy its whole file at every commit](go-copies-its-file-at-every-commit.md)
- [The Go client's `Sync` succeeded although it had failed to retry a forbidden edit](go-drops-a-retry-that-cannot-be-saved.md)
- [The Go client never sent the edits that were made before the app named a user](go-edits-with-no-user-are-stranded.md)
- [A Go app whose first launch met a full disk crashed at every later one](go-first-open-on-a-full-disk-crashes-for-good.md)
- [The Go client sent a damaged edit as its user's word](go-flipped-bit-is-sent-as-the-users-word.md)
- [A second copy of a Go app saved its edits to a file that no longer existed](go-second-process-writes-to-a-deleted-file.md)
- [The Go client's `Sync` waited for ever for an edit that had been set aside](go-sync-hangs-on-an-edit-that-is-set-aside.md)
- [After one failed commit, the Go client's `Sync` returned with an empty or stale space](go-sync-returns-with-an-empty-space.md)
- [A program's held edit empties a wrapped array](held-edit-empties-a-wrapped-array.md)
- [A held edit loses its key of a map, and nobody is told](held-edit-loses-its-map-key-untold.md)
- [A row with no id was doubled when an item's time gained milliseconds](import-doubles-a-row-whose-item-respells-a-time.md)
- [An import refused a date that JavaScript had written](import-refuses-midnight-with-milliseconds.md)
- [A live search kept the last user's records on the screen for a moment](live-search-keeps-the-last-users-records.md)
- [A create of a union's marked id with another kind made a record with that literal id](marked-id-of-a-union-makes-a-record.md)
- [A migration made an old app's increments throw](migration-breaks-an-old-apps-increment.md)
- [A moving job shows in neither of two spaces](moving-job-shows-in-neither-space.md)
- [The restore of an older backup set aside edits that had been kept](older-backup-sets-aside-edits-that-were-kept.md)
- [With `onlyNew`, an edit's second create of an id updated the first](only-new-updates-within-an-edit.md)
- [A pending write hid changes to other parts of its value](pending-write-hides-a-colleagues-part.md)
- [A plain restore set aside edits that came after the only order](plain-restore-sets-aside-good-edits.md)
- [A recipe of the cookbook let an old app delete rows in silence](recipe-lets-an-old-app-delete-rows.md)
- [A record stayed stale after an input method's word was abandoned](record-stays-stale-after-an-abandoned-word.md)
- [After one process repaired a SQLite file, another saved its edits to the old one](repair-strands-the-other-connection.md)
- [A second save of the same text resolved before the first was on the disk](repeated-save-resolves-before-it-is-safe.md)
- [A restore brought back the devices of a subject who had been forgotten](restore-lists-a-forgotten-subject.md)
- [A restore merges edits by another setting](restore-merges-edits-by-another-setting.md)
- [A restored tablet applied an edit a second time under another user](restored-tablet-applies-an-edit-twice.md)
- [Reversing a long array froze the space](reversing-a-long-array-freezes-the-space.md)
- [A revert deleted one of two new records that named each other](revert-deletes-a-site-that-a-kept-job-names-in-a-ring.md)
- [Search missed units and codes that the guide says it finds](search-misses-a-unit-before-a-full-stop.md)
- [`signOut` did not count the edits that waited for access](sign-out-does-not-count-edits-that-wait-for-access.md)
- [`syncOnce` gave up early when a token allowed rejected edits again](sync-once-gives-up-when-access-returns.md)
- [`syncOnce` said done while another process's edit was unsent](sync-once-says-done-with-an-unsent-edit.md)
- [A tab with a dead URL kept every other tab offline](tab-with-a-dead-url-keeps-the-connection.md)
- [Two cuts of a long text froze the space](two-cuts-of-a-long-text-freeze-the-space.md)
- [An empty cell left a field that had been written under an older name](upsert-leaves-a-written-field-that-it-should-empty.md)
- [An upsert undid what a colleague wrote while it ran](upsert-silently-undoes-edits-made-while-it-runs.md)
- [A value that was saved went on following its formula](written-value-follows-its-formula.md)
- [After moves, a device on a link that keeps dropping never catches up](catch-up-after-moves-never-ends-on-a-dropping-link.md)
- [A copied form could not remove a tag that had been added again](copied-form-cannot-remove-a-readded-tag.md)
- [An export fails if a space both trims its log and has a move](export-fails-after-a-move-in-a-trimmed-space.md)
- [A new form had a conflict with a write that had changed nothing](fresh-form-conflicts-with-a-value-sent-back.md)
- [A held reordering spoiled its writer's later one](held-reorder-spoils-the-later-order.md)
- [An item that was moved to the end of a list showed first](item-added-last-shows-first.md)
- [A long chain of versions exhausted every node](long-version-chain-exhausts-every-node.md)
- [A lost address came back with other parts than it had](lost-whole-forgets-its-parts.md)
- [A new item came with the photos of one that a colleague had removed](new-item-revives-a-colleagues-removed-one.md)
- [A large value that was saved often exhausted the node](often-saved-large-value-exhausts-the-node.md)
- [One damaged note closed a recovered cluster](one-damaged-note-closes-a-recovered-cluster.md)
- [One token took every core](one-token-takes-every-core.md)
- [A photo outlives its last job if that is erased while erasures are repeated](photo-outlives-an-erasure-during-erase-again.md)
- [A row that was created anew had its deleted values](recreated-row-gets-its-deleted-values.md)
- [A rejected street was stored by the next edit of its address](rejected-street-takes-effect-untold.md)
- [A restore failed on a quarantined space, although no erasure was due](restore-fails-on-a-kept-photo-in-a-quarantined-space.md)
- [A rule on an unchanged value refused an item's move](rule-on-an-unchanged-value-stops-a-revert.md)
- [A stale HTTP save of 10,000 items stops its space for 47 s](stale-http-save-of-a-long-array-freezes-the-space.md)
- [`synced()` resolved while an unfollowed space still had an erased record](synced-leaves-erased-records-of-an-unfollowed-space.md)
- [A test of a reader that is behind failed on a busy machine](test-of-a-stale-reader-fails-on-a-busy-machine.md)
- [A test of an amendment read the records before they were repaired](test-of-an-amendment-reads-before-the-repair.md)
- [A test of verdicts for a dropped link failed on a busy machine](test-of-unheard-verdicts-fails-on-a-busy-machine.md)
- [A typo in one row of an upsert deleted the item that it was to take](typo-in-an-upsert-deletes-a-moving-item.md)
- [An upsert misplaces a moved item beside one with no id](upsert-misplaces-an-item-beside-one-with-no-id.md)
- [A whole copy dropped a colleague's item from a wrapped array](whole-form-drops-a-wrapped-item-untold.md)
- [With no file store, a revoked token works again after `cluster abandon`](abandon-without-a-file-store-undoes-a-revocation.md)
- [An app's own lock file kept its store from opening](apps-own-lock-file-keeps-the-store-shut.md)
- [A connected device showed a moving job in neither space](connected-device-shows-a-moving-job-in-neither-space.md)
- [An entity that came with a move is overwritten with no conflict](copied-entity-is-overwritten-untold.md)
- [An entity that came with a move lacks its lists](copied-entity-lacks-its-list.md)
- [After a move, devices and the server gave one customer different addresses](device-and-server-disagree-on-last-after-a-move.md)
- [An edit that was made as an erasure arrived kept the erased values](edit-made-as-an-erasure-arrives-keeps-its-values.md)
- [After a restore, an acknowledged edit is rejected if it returns before its record](edit-returns-before-its-records-create.md)
- [After an embed, a late record with no parent is in no list](embedded-record-with-no-parent-is-not-shown.md)
- [An erased record returns if only an older backup is left](erased-record-returns-from-the-only-backup.md)
- [A follower and its leader disagree on who has written a record](followers-claims-differ-on-seed-638.md)
- [A form that is open across a restore removes a colleague's photo in silence](form-across-a-restore-removes-an-unseen-photo.md)
- [A Go app that began to name its user showed nothing offline](go-app-that-begins-to-name-its-user-shows-nothing.md)
- [A held edit from before sign-in stopped the Go client's queue](go-held-inherited-edit-blocks-the-queue-for-good.md)
- [An edit from before sign-in was refused, and vanished without a word](inherited-edit-that-was-refused-vanishes-untold.md)
- [After a restore, the side of a text that somebody kept is not kept again](kept-text-is-rejected-after-a-restore.md)
- [A late photo of an expired job goes to a new job with its id](late-child-goes-to-an-expired-parents-namesake.md)
- [After leaving a space, a device with a tight disk cannot move records](leaving-a-space-stops-moves-on-a-tight-disk.md)
- [A loopback node that has lost its data founds an empty cluster](loopback-node-founds-on-a-deleted-directory.md)
- [A new client cannot move a record on a node of 0.2](new-sdk-cannot-move-on-a-node-of-0.2.md)
- [The next user's edit was sent as the last user's](next-users-edit-goes-as-the-last-users.md)
- [Offline edits wrote ten times as much to SQLite](offline-edits-write-ten-times-as-much.md)
- [Edits that were set aside return when an older backup is restored](older-backup-lets-offline-damage-return.md)
- [A photo that is erased during a rolling upgrade can stay](photo-erased-during-a-rolling-upgrade-stays.md)
- [`migrate publish` slows down on a long chain of versions](publish-slows-down-on-a-long-chain.md)
- [A retry sends a corrected figure without the edit that it corrects](retry-sends-half-of-a-chain-of-figures.md)
- [Writes to a text of JSON and to its items have a needless conflict](text-and-its-items-have-a-needless-conflict.md)
- [A queued edit of release 0.1 lands on an item that was added after the upgrade](upgraded-edit-lands-on-a-newer-item.md)
- [An open form removes an item with a list that its version lacks, and nobody is told](form-removes-an-unseen-list-of-photos.md)
- [A form's second save removes a photo that it cannot show, and nobody is told](second-save-of-a-form-removes-an-unseen-photo.md)
- [A recovery undid an erasure that was made while the file store was full](abandon-undoes-an-erasure-made-while-the-store-was-full.md)
- [A recovery before the file store was mounted undid erasures and revocations](abandon-without-the-mount-undoes-erasures-and-revocations.md)
- [Applying a rejected save doubled a list and skipped its removal](applied-rejection-doubles-a-list-and-skips-its-removal.md)
- [Applying a rejected save wiped an array's hidden fields](applied-rejection-wipes-an-arrays-hidden-fields.md)
- [Two rejected forms, once applied, lost an edit with no conflict](applied-rejections-of-two-forms-lose-an-edit-untold.md)
- [Backlogs that wait for a moved record hold up every other backlog of their shard](backlogs-to-moved-jobs-hold-up-other-groups.md)
- [The console's check of every record let a failing lens through](console-check-of-every-record-lets-a-failing-lens-through.md)
- [The console's check of every record did not count the records that a version hides](console-check-of-every-record-misses-hidden-records.md)
- [The copy of an entity that a move makes lacks the entries of its lists](copied-entity-lacks-its-lists.md)
- [Neither `cluster destroyed` nor `cluster abandon` restarts a cluster that was moving a replica](destroyed-and-abandon-cannot-restart-a-cluster-that-was-moving-a-replica.md)
- [An item that was dragged and reworded at once lost its photo in silence](dragged-and-reworded-item-loses-its-photo.md)
- [Each op of an edit walked all the records above or below its own](each-op-walks-a-long-chain-of-records.md)
- [Tokens went on working after their only key was removed](emptied-key-file-keeps-its-tokens-working.md)
- [`erase again` took another cluster's list](erase-again-takes-another-clusters-list.md)
- [The erasure of a field of items stopped at the next change to the catalog](erased-item-field-is-forgotten.md)
- [An erased record stayed in the damaged copy of a device's file](erased-record-stays-in-a-damaged-copy.md)
- [An erasure after a restore took the photo of another job](erasure-after-a-restore-takes-another-jobs-photo.md)
- [One flipped bit in the file store erased another record](flipped-bit-in-a-note-erases-another-record.md)
- [One flipped bit on one disk locked a user out of the whole cluster](flipped-bit-on-one-disk-locks-users-out-of-every-node.md)
- [A folder's marker in the bucket closed a recovered cluster](folder-marker-in-the-bucket-closes-a-recovered-cluster.md)
- [A fresh copy that was saved by id had a conflict for removing a colleague's entry](fresh-whole-copy-has-a-needless-conflict.md)
- [A Go form of a list's entry is rejected if its job has just moved](go-form-of-an-item-whose-job-just-moved-is-rejected.md)
- [A Go device's `Sync` never ends on brief connections, once an edit has followed its record](go-sync-never-ends-after-a-late-edit-on-brief-connections.md)
- [A long backlog of late edits never gets its verdicts if a rule holds them](held-backlog-to-a-moved-job-never-gets-verdicts.md)
- [An item that was removed and put back after a relaunch lost its photo in silence](item-put-back-after-a-relaunch-loses-its-photo.md)
- [A job with an old invalid visit could not be changed or restored](job-with-an-old-invalid-visit-cannot-be-restored-or-changed.md)
- [The judge calls a sum wrong that moves just before it is repaired](judge-takes-an-arrival-for-a-repair.md)
- [Large moves, or reads of a much-edited record, slow other groups beyond P17](large-moves-and-long-tails-slow-the-neighbours.md)
- [A restore or a hold changes the order of racing additions to an array](late-additions-change-an-arrays-order.md)
- [A late HTTP edit to an item is rejected if its record has moved and given the item away](late-http-edit-to-a-given-item-is-parted.md)
- [Restore points outlived `--keep` after `--every` was lengthened](longer-interval-overruns-keep.md)
- [Many failing spaces starved a healthy space's webhook](many-failing-spaces-starve-a-healthy-ones-webhook.md)
- [A node with another cluster's file store confirmed what it had not noted](node-with-a-foreign-store-confirms-what-it-has-not-noted.md)
- [A continuous backup lost all its restore points, long after an erasure](old-erasure-wipes-the-restore-points.md)
- [A space's pages, exports and syncs wait while the destination of a move has no quorum](old-space-waits-for-a-silent-destination.md)
- [One edit of many small writes to a large value held up its space](one-edit-reads-a-large-value-thousands-of-times.md)
- [One id stopped the sink in a database that is not in UTF-8](one-id-stops-the-sink-in-a-windows-1252-database.md)
- [A text or a number kept what a rejected edit had put in it, with no conflict](one-value-keeps-a-rejected-edit.md)
- [A change to a parent left its child invalid](parent-leaves-its-child-invalid.md)
- [A photo was served just after its erasure had returned](photo-is-served-just-after-its-erasure-returns.md)
- [A node said that it was ready while it served nobody](ready-node-serves-nobody-while-the-directory-is-down.md)
- [A refused `cluster remove` still removes some of its nodes](refused-remove-still-removes-nodes.md)
- [A removal was ignored once a single node's log had been trimmed](removal-is-ignored-once-a-single-nodes-log-is-trimmed.md)
- [A program's removal of an entry that had moved did nothing, and nobody was told](removal-of-a-moved-entry-does-nothing.md)
- [A removal with a true base was a conflict, although nothing had raced](removal-with-a-true-base-conflicts-with-no-race.md)
- [A write that repeated a pending one was called applied, although that was rejected](repeat-of-a-rejected-write-is-called-applied.md)
- [An edit that was sent again let an erased photo back in](repeated-edit-lets-an-erased-photo-back-in.md)
- [A restore behind nginx failed once the catalog was large](restore-behind-nginx-fails-once-the-catalog-is-large.md)
- [A restore loses the edits that their device has forgotten, and nobody is told](restore-loses-forgotten-edits-untold.md)
- [After a restore, entries of a list stand in the order in which they came back](restore-reorders-a-list.md)
- [A restore repeated the erasures of a rehearsal](restore-repeats-the-erasures-of-a-rehearsal.md)
- [A restore trusted a file store that had been left behind](restore-trusts-the-file-store-that-was-left-behind.md)
- [A form that was restored after a relaunch removed a photo in silence](restored-form-removes-an-unseen-photo.md)
- [A retry showed a word that a colleague had removed](retried-text-shows-a-word-that-was-removed.md)
- [The rules are said to hold edits that wait for what a restore has lost](rules-are-blamed-for-edits-that-await-a-return.md)
- [A save that included a deleted job wiped its hidden values](save-that-includes-a-deleted-job-wipes-its-hidden-values.md)
- [A save with a feed line's cursor doubled an item](save-with-a-feed-lines-cursor-doubles-items.md)
- [A form's second save took nothing back, and said nothing](second-save-takes-nothing-back-untold.md)
- [`restore --since` sent the admin's token to a bucket](since-a-bucket-sends-it-the-admin-token.md)
- [The sink silently skipped a pattern that began with a space](sink-silently-skips-a-pattern-with-a-space.md)
- [A stale form silently removed its own writer's work at a newer version](stale-form-of-one-writer-removes-a-newer-versions-work.md)
- [A stale save of a long array stopped its space](stale-save-of-a-long-array.md)
- [A file was collected while a connected device could still name it](stuck-device-does-not-keep-its-files.md)
- [A device called itself synced with erased values, while their shard was down](synced-during-an-outage-leaves-erased-values.md)
- [A token that was revoked after a backup of 0.1 worked again](token-revoked-after-a-backup-of-0.1-works-again.md)
- [A trigger that refused one record made the sink restart for ever](trigger-that-refuses-one-record-wedges-the-sink.md)
- [Two people who each typed 300 over a sum of 500 got 100, and nobody was told](two-recounts-above-zero-add-up.md)
- [A colleague's word vanished from a text until the device's edits had their verdicts](word-vanishes-under-pending-writes.md)
- [A rejected removal took effect through a later addition](rejected-removal-takes-effect-through-a-later-addition.md)
- [The retry of what a second save had withheld deleted a colleague's entry](retry-of-a-withheld-save-destroys-a-colleagues-work.md)
- [A stale list that was spread over the present record removed a colleague's entry in silence](stale-list-spread-over-the-present-record-removes-a-colleagues-entry.md)
- [A save that changed nothing got another edit's rejection](unchanged-save-gets-another-edits-rejection.md)
- [An acknowledged change to a parent was refused after a restore](acknowledged-change-to-a-parent-is-refused-after-a-restore.md)
- [Each upsert added another copy of an item that a filter hid](each-upsert-adds-another-copy-of-a-filtered-item.md)
- [Each upsert of one file deleted another hidden item](each-upsert-of-one-file-deletes-another-hidden-item.md)
- [An export hung when its node froze](export-hangs-when-its-node-freezes.md)
- [An export left out a record that changed its collection](export-leaves-out-a-record-that-changes-collection.md)
- [An import called reverted rows with no ids "already there"](import-calls-reverted-rows-with-no-ids-already-there.md)
- [An import dropped a row whose id another collection had](import-drops-a-row-whose-id-another-collection-has.md)
- [An import gave up on a frozen node without trying another](import-gives-up-on-a-frozen-node.md)
- [An import made up a missing id, and kept spoiled ones](import-makes-up-or-keeps-a-spoiled-id.md)
- [An import misordered an array's items that came unsorted](import-misorders-rows-of-an-array-that-come-unsorted.md)
- [Joined files with columns in another order had their values swapped](joined-files-with-another-column-order-swap-values.md)
- [A column of JSON stored `NULL` and cut JSON as text](json-column-stores-null-and-cut-json-as-text.md)
- [A later page of a history made up previous values](later-page-of-a-history-makes-up-previous-values.md)
- [A line of a bad row's cell became a record](line-of-a-bad-rows-cell-becomes-a-record.md)
- [A save with nested lists was applied to a deleted record](nested-list-is-saved-into-a-deleted-record.md)
- [Nightly upserts deleted a reassigned item again and again](nightly-upsert-deletes-a-reassigned-item-with-its-work.md)
- [An admin could not apply the rejected delete of a deleted record's child](rejected-delete-of-a-hidden-child-cannot-be-applied.md)
- [A returning edit lands on a new job that has taken a lost job's id](returning-edit-lands-on-a-job-that-took-the-id-first.md)
- [The same file differed for ever in a field that is never empty](same-file-differs-in-a-field-that-is-never-empty.md)
- [The same file failed if an item had null for an object or a list](same-file-fails-if-an-item-has-a-null-object-or-list.md)
- [Totals above a footer became a record](totals-above-a-footer-become-a-record.md)
- [A copy with no date had a conflict over an item that it left alone](undated-copy-doubts-an-item-that-it-leaves-alone.md)
- [A second upsert of one file blanked the default of an array's item](upsert-blanks-the-default-of-an-arrays-row.md)
- [An upsert could not add an item to a record that had moved](upsert-cannot-add-an-item-to-a-moved-record.md)
- [An upsert could not change a list whose items had no ids](upsert-cannot-change-a-list-whose-items-have-no-ids.md)
- [An upsert did not empty a written field of a record that had moved](upsert-cannot-empty-a-written-field-of-a-moved-record.md)
- [An upsert deleted an item that a mistyped row listed](upsert-deletes-an-item-that-an-invalid-new-row-lists.md)
- [An upsert destroyed a nested item that moved to an earlier row](upsert-destroys-a-nested-item-that-moves-to-an-earlier-row.md)
- [A second upsert of one file blanked a computed part of a split field](upsert-of-the-same-file-blanks-a-computed-part.md)
- [An upsert left a formula's new value in place of the row's](upsert-stores-a-formulas-value-in-place-of-the-rows.md)
- [An upsert stripped an item that moved to a row of another space](upsert-strips-an-item-that-moves-to-another-crews-row.md)
- [An upsert that corrected an item's text deleted its hidden photo](upsert-that-corrects-a-steps-text-deletes-its-hidden-photo.md)
- [An upsert blanked the fields that an array's items left out](upsert-wipes-fields-that-an-arrays-items-leave-out.md)
- [`cluster abandon` signed everybody out, and did not say so](abandon-signs-everybody-out-and-does-not-say-so.md)
- [An amendment cannot repair a merge whose edit has left the history](amendment-cannot-repair-what-has-expired.md)
- [A change to an item that a pending keep had brought back had a needless doubt](change-on-top-of-a-pending-keep-is-doubted.md)
- [A new device compiled the whole catalog again for each of its entries](device-compiles-the-catalog-for-each-entry.md)
- [An erased photo was still served from a store that another cluster had adopted](erased-photo-is-still-served-from-a-store-that-another-cluster-adopted.md)
- [An erased record was served long after a recovery had got its file store](erased-record-is-served-long-after-the-store-is-mounted.md)
- [An erasure after a restore waits for a device that had left the space](erasure-waits-for-a-device-that-had-left-the-space.md)
- [An export lost an item whose former job then moved](export-loses-an-item-whose-former-job-then-moves.md)
- [An export silently lacked moved jobs during a rolling upgrade](export-silently-lacks-moved-jobs-during-a-rolling-upgrade.md)
- [The mark of an untranslated value in an item named the wrong writer or array](mark-in-an-item-names-the-wrong-writer.md)
- [One failed request put a healthy space behind all failing ones](one-blip-makes-a-healthy-space-queue-behind-all-failing-ones.md)
- [A trigger's passing refusal deleted a row, or stopped the sink](passing-trigger-error-deletes-rows-or-stops-the-sink.md)
- [In an overload, devices' pings make leaders change and verdicts nearly stop](pings-starve-an-overloaded-node.md)
- [After a rejected first item, an old app read no value although the array had one](rejected-first-item-leaves-a-gap.md)
- [After a restore, two equal items that were added in turn became one](restore-makes-one-item-of-two-equal-additions.md)
- [Going back to a follower of release 0.2 removed every restore point](rolling-back-the-follower-wipes-every-restore-point.md)
- [A trigger kept an erased item in PostgreSQL](trigger-keeps-an-erased-item-in-postgres.md)
- [After a bug in Apply, a shard waits if a voter fails just after it has stored the command](refusal-waits-for-a-voter.md)
- [A split that was rolled back still merges two texts by their parts](withdrawn-split-cuts-a-text.md)
- [The console did not say why it showed no record](console-does-not-say-why-a-record-is-absent.md)
- [An inspection's history lost its photos once they had their own collection](console-history-lacks-extracted-children.md)
- [The console said that a kept value had been overwritten, when it had not](console-keep-warns-of-an-unrelated-conflict.md)
- [The example app blamed a published version, and offered no way out](example-blames-a-published-version.md)
- [A photo that raced with a delete gave a card with no description](example-card-of-a-photo-is-blank.md)
- [The example app rounded a latitude, and refused a priority in a programmer's words](example-rounds-a-latitude.md)
- [A keep was shown as a blank](keep-shows-as-a-blank.md)
- [`synced()` resolved while a rejected edit still had erased values](synced-before-a-rejected-edit-loses-erased-values.md)
- [After a restore, a pending edit lands on a new job with the lost id](pending-edit-lands-on-a-job-that-took-the-lost-id.md)
- [A backup from the middle of an upgrade failed to restore](backup-made-during-the-upgrade-fails-to-restore.md)
- [After the upgrade from 0.1, a held HTTP edit was called applied, and was not](held-edit-taken-for-another-spaces.md)
- [An amendment made a depth ten times too large, although a program had only sent it back](amendment-corrupts-a-value-that-was-only-sent-back.md)
- [An amendment neither repaired nor listed a wrong formula's value that a revert had written](amendment-misses-a-formula-that-a-revert-froze.md)
- [An amendment did not list a deleted record that it could not repair](amendment-omits-a-deleted-record-that-it-cannot-repair.md)
- [An amendment did not list an increment that had left the history](amendment-omits-an-increment-that-left-the-history.md)
- [An amendment silently parted records from their entity's values](amendment-strands-an-entitys-values.md)
- [Old apps read null from a wrapped field that one had cleared while a newer app appended](cleared-first-item-leaves-a-gap.md)
- [A colleague's part of an address left the screen until the device's edit had its verdict](colleagues-part-vanishes-under-a-pending-write.md)
- [A create in a union returned another record's id](create-in-a-union-returns-another-records-id.md)
- [A writer who was cut off could still edit the entry that she had added late](cut-off-writer-still-edits-the-entry-she-added-late.md)
- [Damage that had been set aside returned when an older backup was restored](damage-that-was-set-aside-returns-from-an-older-backup.md)
- [The delete of a row was dropped if its value had been removed and added again](delete-of-a-readded-value-is-dropped-after-an-offline-upgrade.md)
- [The drag of an entry whose create is held is skipped](drag-of-a-held-entry-is-skipped.md)
- [A job's earlier photo outlived its erasure once its history had been trimmed](earlier-photo-outlives-an-erasure-once-history-is-trimmed.md)
- [After a restore, an edit lands on a new job with the lost id, in two more cases](edit-lands-on-a-namesake-in-a-space-younger-than-the-backup.md)
- [An entity that nobody had written to showed a stale formula](entity-shows-a-stale-formula.md)
- [An erased field's earlier photo stayed](erased-fields-earlier-photo-stays.md)
- [The erasure of an entity destroyed the file of its copy](erasing-an-entity-destroys-its-copys-file.md)
- [The test that release 0.1 refuses an upgraded directory failed now and then](first-fetch-of-a-test-never-settles.md)
- [The Go client's Sync could return before an amendment showed](go-sync-misses-the-end-of-a-long-catalog.md)
- [Going back to release 0.2 failed after a photo had been erased](going-back-to-0.2-fails-after-a-photo-was-erased.md)
- [Held edits are released out of order after a move](held-edits-are-released-out-of-order-after-a-move.md)
- [A tablet that an unpublished version held up was listed as `syncing`](held-up-tablet-is-listed-as-syncing.md)
- [A revert that was interrupted and run again undid a sum twice](interrupted-revert-undoes-a-sum-twice.md)
- [After a restore, an item loses its change or its move](item-loses-its-change-after-a-restore.md)
- [A late backlog never got its verdicts on a link that drops silently](late-backlog-never-ends-on-a-link-that-drops-silently.md)
- [Live edits in a healthy space waited for a shard that was down](live-edits-of-a-healthy-space-wait-for-a-dead-shard.md)
- [One `migrate publish` of several hundred versions timed out](long-publish-times-out.md)
- [A move saved the photo of an erased field](move-carries-an-erased-fields-photo-to-safety.md)
- [Edits to a moved row were not applied after an offline upgrade](moved-row-loses-later-edits-after-an-offline-upgrade.md)
- [A move's key is ignored during a rolling upgrade](moves-key-is-ignored-during-a-rolling-upgrade.md)
- [Moves escaped the budget if their caller hung up](moves-whose-caller-hangs-up-escape-the-budget.md)
- [A node with no auth said that it was ready while it served nobody](no-auth-node-is-ready-and-serves-nobody-while-the-directory-is-down.md)
- [To change a part that showed beside a pending write was a conflict](part-that-shows-through-has-a-needless-conflict.md)
- [After a restore, a Go device shows a job without its own pending child](pending-child-stays-hidden-when-its-parent-returns.md)
- [After a restore, the drag of an entry that has yet to return is skipped](pending-drag-is-skipped-after-a-restore.md)
- [The photo of an expired entry outlived its job's erasure](photo-of-an-expired-entry-outlives-its-jobs-erasure.md)
- [A quarantine keeps another space's edits held](quarantine-keeps-another-spaces-edits-held.md)
- [The quarantine of one space kept another's erased photos](quarantine-of-one-space-keeps-anothers-erased-photos.md)
- [Two ordinary withdrawals from a sum were a conflict, and so was a rising number](racing-withdrawals-are-a-conflict.md)
- [The random test of erasures failed when a file was renamed under its scan](random-erasures-fail-on-a-renamed-file.md)
- [A refused move is answered as done when it is repeated](refused-move-is-later-answered-as-done.md)
- [A restore lost an edit that release 0.1 had held and applied, and told nobody](released-edit-of-0.1-is-lost-untold-by-a-restore.md)
- [After a restore, a Go device lists an edit as held although it has been applied](released-edit-stays-listed.md)
- [A reordering is lost if its item is removed and then comes back](reordering-of-a-removed-item-is-lost.md)
- [A revert that is repeated after a restore beats a colleague's returning edit](repeated-revert-beats-a-colleagues-returning-edit.md)
- [After a restore, a formula takes another child for the last](restore-changes-which-child-a-formula-takes-for-last.md)
- [After a restore, an earlier row beats an old app's later value](restore-lets-an-earlier-row-beat-an-old-apps-later-value.md)
- [After a restore, a sum starts from another figure](restore-recomputes-the-start-of-an-incremented-sum.md)
- [A restore on a node with no auth said that it had revoked every token](restore-with-no-auth-says-that-it-revoked-every-token.md)
- [After a second restore, the SDK lists one edit several times](retried-edit-is-listed-twice.md)
- [In a restored cluster, a client can leave a child invalid by saying that its edit returns](returning-claim-leaves-a-child-invalid.md)
- [After a restore, a returning move of an item undid a later one, untold](returning-move-undoes-a-pending-one.md)
- [A revert called damage harmless once its merge setting had ended](revert-calls-damage-harmless-once-its-merge-setting-has-ended.md)
- [A revert could not undo edits that were made just before the upgrade from 0.1](revert-cannot-undo-what-came-just-before-the-upgrade.md)
- [A revert left a sum that had started from the script's damage](revert-leaves-a-sum-that-started-from-the-damage.md)
- [A revert said nothing of damage below an earlier offline edit](revert-misses-damage-under-an-earlier-offline-edit.md)
- [No revert could run after a rollback to a retired version](revert-never-runs-after-a-rollback-to-a-retired-version.md)
- [`migrate review` left out the edits of a version that had restored the wrong lens](review-omits-a-second-try-that-restores-the-wrong-lens.md)
- [`migrate review` left out a misled edit that returned after a restore](review-omits-edits-that-return-after-a-restore.md)
- [A conflict over a text was missing if the upgrade from 0.1 fell between its edits](rival-words-are-untold-across-the-upgrade.md)
- [A rollback's report left out values that a `convert` hides from older versions](rollback-omits-values-that-a-convert-hides.md)
- [After a restore, a rule refuses an edit that returns before the one on which it rested](rule-refuses-an-edit-that-returns-early.md)
- [A save on top of a held new entry was rejected as parted](save-after-a-held-new-entry-is-parted-by-a-move.md)
- [After a move, the SDK of release 0.2 can take another child for the last](sdk-of-0.2-disagrees-with-the-server-on-last-after-a-move.md)
- [Searches and queries passed over a list that had been unwrapped](search-loses-an-unwrapped-field.md)
- [A search never matched a list of texts](search-never-finds-a-list-of-texts.md)
- [The later of two old apps that filled one field read the other value, untold](second-value-of-a-wrapped-field-is-hidden.md)
- [`restore --since` refused the file store of a restored cluster](since-refuses-the-store-of-a-restored-cluster.md)
- [Small edits to large values escaped the budget if their caller hung up](small-edits-to-large-values-escape-the-budget.md)
- [A text kept the words of a held edit that was never applied](text-keeps-a-held-edits-words.md)
- [After a restore, a delete that had been undone has a needless conflict](undone-delete-conflicts-after-a-restore.md)
- [Edits that a restore of release 0.1 had undone came back after the upgrade](upgrade-brings-back-what-a-restore-of-0.1-undid.md)
- [An entry that was added offline in release 0.1 went first in a job that had moved](upgraded-entry-goes-first-in-a-moved-job.md)
- [A removal from release 0.1 had a needless conflict in a job that had moved](upgraded-removal-in-a-moved-job-conflicts-with-no-race.md)
- [The upload of a file that had once been erased removed every earlier restore point](upload-of-a-once-erased-photo-wipes-the-restore-points.md)
- [An upsert that wrote one formula's field left another's at the formula's value](upsert-leaves-a-second-formulas-value.md)
- [A device that only watched stayed on a paused node for 29 s](watcher-stays-on-a-paused-node.md)
- [A form's copy deleted a colleague's member named `id`](copied-form-deletes-a-colleagues-member-named-id.md)
- [A form could not remove the entry that it had added, or doubled it](form-cannot-remove-or-doubles-the-entry-that-it-added.md)
- [A form that filled an unwrapped field was rejected as expired](form-with-an-unwrapped-field-is-rejected-as-expired.md)
- [A Go form replaced a colleague's unwrapped field in silence](go-form-overwrites-an-unwrapped-field-untold.md)
- [An item that one save cut and the next pasted lost its photo in silence](item-cut-and-pasted-loses-its-photo.md)
- [A form that was restored and saved again doubled its new entry](restored-form-doubles-an-entry-with-its-own-id.md)
- [A restored form's write to an unwrapped field was dropped](restored-form-drops-its-write-to-an-unwrapped-field.md)
- [A restored form removed a photo in silence, if its values had come back](restored-form-whose-values-came-back-removes-a-photo.md)
- [A search with a limit left out records that had been edited](search-drops-a-record-once-it-is-edited.md)
- [A second save left a box ticked, and said nothing](second-save-silently-fails-to-take-back.md)
- [Two tabs garbled a text that merges](two-tabs-garble-a-merged-text.md)
- [To amend a lens and amend it back opened a settled conflict](amending-back-opens-a-settled-conflict.md)
- [An amendment silently left a copied entity's sum wrong](amendment-leaves-a-copied-entitys-sum-wrong.md)
- [An amendment turned a typed 1.2 into -9.6](amendment-makes-a-typed-sum-negative.md)
- [A deleted record with no parent kept its conflict](deleted-orphan-keeps-its-conflict.md)
- [An edit from before sign-in counts twice across the upgrade](edit-from-before-sign-in-counts-twice-across-the-upgrade.md)
- [To append to a wrapped array was a conflict if somebody had emptied it](emptied-wrapped-array-conflicts-with-an-append.md)
- [A moved record found its entity blank if a lens gave the key](move-copies-no-entity-whose-key-has-a-lens.md)
- [A new job was refused by another job's rule](new-job-is-refused-by-the-rule-of-the-job-before.md)
- [A restore ended before an amendment's repairs had been made again](restore-ends-before-its-repairs.md)
- [The check of ordinary use calls a value lost whose conflict was shown only before a restore](retry-is-not-told-again-after-a-restore.md)
- [A lead that was cleared and typed again replaced an added item](retyped-lead-overwrites-a-colleagues-addition.md)
- [A revert leaves three kinds of damage](revert-leaves-three-kinds-of-damage.md)
- [A save across an amendment made untouched items ten times too large](save-across-an-amendment-corrupts-untouched-items.md)
- [A save was refused for a locked list that it never touched](save-is-refused-for-a-locked-field-that-it-never-touched.md)
- [A job's save was rejected because another had moved](save-of-one-job-is-parted-by-another-jobs-move.md)
- [A sign-out removed nothing while the token function had yet to answer](sign-out-removes-nothing-before-a-token.md)
- [`files.uploaded()` resolved although another process had queued a file](uploaded-misses-another-process.md)
- [`files.add` cut a Uint16Array down to bytes](wide-array-is-cut-to-bytes.md)
- [An amendment undid a side that was kept in release 0.2](amendment-after-the-upgrade-undoes-a-keep-of-0.2.md)
- [The backlog of a healthy space waited for a dead shard](backlog-of-a-healthy-space-waits-for-a-dead-shard.md)
- [A change of `--twins` doubled the records of an unchanged file](changing-twins-doubles-an-unchanged-file.md)
- [The children of a device's own new job were rejected as expired](child-of-own-offline-job-is-rejected-as-expired.md)
- [The correction of a refused value had a conflict with itself](correction-of-a-refused-value-conflicts-with-itself.md)
- [A row that a device created anew had its deleted quantity](device-recreated-row-gets-its-deleted-values.md)
- [After a restore, a dismissed edit was applied, and doubled the work](dismissed-edit-is-applied-after-a-restore-and-doubles-the-work.md)
- [A form's save hid its author's own earlier edit](form-hides-its-authors-own-earlier-edit.md)
- [A fresh copy has a needless conflict over a photo that the job was created with](fresh-copy-conflicts-over-a-photo-that-the-job-was-created-with.md)
- [A new form had a conflict with a change that had been undone](fresh-form-conflicts-with-an-undone-change.md)
- [A Go form that removes an entry has a needless conflict over an old photo](go-form-that-removes-an-entry-conflicts-with-an-old-photo.md)
- [After a restore, a held edit landed on another job with the lost job's id](held-edit-lands-on-another-job-with-the-lost-jobs-id.md)
- [After a restore, an entry that had been dragged went back to the end](held-entry-that-was-dragged-goes-back-after-a-restore.md)
- [An import dropped a new row that differed only in an ignored column](import-drops-new-rows-that-differ-in-an-ignored-column.md)
- [A job that was sent again after a restore beat the work on it](job-sent-again-after-a-restore-beats-the-work-on-it.md)
- [An old app's late visit and note outlived the erasure of their customer](late-child-of-an-old-app-outlives-an-erasure.md)
- [An old app's late visit and note stayed in the space that their job had left](late-child-of-an-old-app-stays-behind.md)
- [Nothing could apply a late edit to an unwrapped field](late-edit-to-an-unwrapped-field-is-refused-for-good.md)
- [One late edit to an erased record cost every restore point](late-edit-wipes-the-restore-points-long-after-an-erasure.md)
- [An old app's new reading never reached its job, which had moved](old-apps-new-child-is-left-behind-by-a-move.md)
- [One stray quote made an import leave out 500 good rows](one-stray-quote-swallows-the-good-rows-below-it.md)
- [An order could not move once a contact had changed customers](order-cannot-move-after-a-contact-changes-customer.md)
- [A removal in a record that was saved by id was a conflict, although nothing had raced](removal-by-id-conflicts-with-no-race.md)
- [To remove one item and add an unrelated one was a conflict](removing-one-thing-and-adding-another-is-a-conflict.md)
- [A map's member that was renamed and changed lost its hidden photo in silence](renamed-and-changed-map-member-loses-its-hidden-photo.md)
- [A restart cost every restore point, long after a field was erased](restart-wipes-the-restore-points-long-after-a-field-erasure.md)
- [A restore made conflicts of two deletes that had come in turn](restore-makes-a-conflict-of-deletes-in-turn.md)
- [After a restore, a rule refuses work that was done before its job was closed](restore-refuses-work-done-before-a-job-was-closed.md)
- [A restore stripped a moved item of its change](restore-strips-a-moved-item-of-its-change.md)
- [A restore undid the move of a new item](restore-undoes-the-move-of-a-new-item.md)
- [A restore that was run again ignored `--set-aside` and `--since`](resumed-restore-ignores-set-aside-and-since.md)
- [A revert after a restore deleted a job with a colleague's work](revert-after-a-restore-deletes-a-colleagues-work.md)
- [A revert after a restore left a bad title, and called it harmless](revert-after-a-restore-leaves-the-damage.md)
- [A revert after a restore spoiled a sum that somebody had corrected](revert-after-a-restore-spoils-a-corrected-sum.md)
- [A revert deleted a site whose reference the script had saved again](revert-deletes-a-site-whose-reference-the-script-saved-again.md)
- [A revert kept a job, and deleted its site](revert-deletes-the-site-of-a-job-that-it-keeps.md)
- [A revert left a script's new child on show in an old version](revert-leaves-a-new-child-on-show-in-an-old-version.md)
- [A revert did not bring back an older visit that a script had moved and deleted](revert-leaves-an-older-child-deleted.md)
- [A revert skipped visits that had outlived their job](revert-skips-a-live-record-whose-former-parent-is-deleted.md)
- [A row that named two fields stopped the whole import](row-that-names-two-fields-stops-the-whole-import.md)
- [A second form could not save its notes after a colleague's removal](second-form-cannot-save-its-notes-after-a-colleagues-removal.md)
- [Two removals and a new item gave a conflict about no field](two-removals-and-a-new-item-give-an-empty-conflict.md)
- [After the upgrade from 0.2, an addition of 1 turned 135 into 244](upgrade-from-0.2-adds-to-a-corrected-sum.md)
- [An upsert advised a step that would store an erased item again](upsert-advises-bringing-an-erased-item-back.md)
- [An upsert succeeded, and left an item that a deleted record's row listed](upsert-keeps-an-item-that-a-deleted-row-lists.md)
- [An upsert mended one formula's field, and spoiled another's](upsert-mends-one-formula-and-spoils-another.md)
- [An upsert of a list of texts failed at a node of release 0.2](upsert-of-a-list-of-texts-fails-at-a-node-of-0.2.md)
- [After a restore, a returning note joins another job that has moved in under its job's id](returning-note-joins-a-namesake-that-moved-in.md)
- [A change that was saved after an amendment was dropped](save-after-an-amendment-is-silently-dropped.md)
- [An unrelated erasure made the sink delete good rows](unrelated-erasure-makes-the-sink-delete-good-rows.md)
- [After a restore, an acknowledged save stays held although the office has repeated its edit](acknowledged-save-stays-held-after-the-office-repeats-its-edit.md)
- [After a token function answered with an empty token, the next launch showed the last user's records](empty-answer-to-settoken-shows-the-last-users-records.md)
- [A download stalled a Go device's edits behind a held one](go-download-stalls-healthy-edits-behind-a-held-one.md)
- [Late entries were slow to reach a job that had moved several times](late-entries-crawl-after-several-moves.md)
- [A late entry waited for a quarantined space that its job had left](late-entry-waits-for-a-quarantined-space-that-its-job-has-left.md)
- [An older backup's restore set aside an edit that a newer one had kept](older-backup-sets-aside-a-kept-edit-that-followed-a-move.md)
- [After a restore, a pending save is held for a dragged entry that never returns](pending-save-with-a-drag-is-held-for-a-lost-http-entry.md)
- [After the upgrade, a restored tablet's edit from before sign-in overwrote a correction](restored-tablet-applies-a-userless-edit-twice.md)
- [A late edit from before sign-in counted twice on a restored tablet](userless-late-edit-is-applied-twice.md)
- [A corrected lead removed a colleague's addition](corrected-lead-silently-removes-a-colleagues-addition.md)
- [A dismissed save counted twice once a child was mended](dismissed-save-counts-twice-once-a-child-is-mended.md)
- [A restored form could not clear a field of its new entry](restored-form-cannot-clear-a-field-of-its-entry.md)
- [A restored form doubled the items in its new entry](restored-form-doubles-the-items-in-its-entry.md)
- [A sign-out missed a tab that awaited its token](sign-out-misses-a-tab-that-awaits-its-token.md)
- [A sign-out removed nothing after an empty token](sign-out-removes-nothing-after-an-empty-token.md)
- [A sign-out said that nothing was unsent](sign-out-says-nothing-is-unsent.md)
- [A restored form counted its new entry's sum twice](restored-form-doubles-its-entrys-sum.md)
- [A database's file with tabs was stored with its escapes](database-tsv-keeps-its-escapes.md)
- [A modified client could have another device's edits skipped](forged-receipt-skips-anothers-edit.md)
- [A held edit to a quarantined space held up a device's queue](held-edit-in-quarantine-holds-up-the-queue.md)
- [A second import doubled an array's item that had left the space](import-again-doubles-an-array-row-that-has-moved.md)
- [`--null` did nothing for NDJSON and queries](null-flag-is-ignored-outside-csv.md)
- [A proposal gave two columns one field](proposal-names-two-columns-alike.md)
- [A file with no ids was imported again after a migration](same-file-doubles-its-rows-after-a-migration.md)
- [The same file failed once an item's job had moved](same-file-fails-once-an-array-rows-job-has-moved.md)
- [An import replaced good references with spoiled ones](spoiled-reference-is-imported.md)
- [A row of totals with a percentage became a record](totals-row-with-a-percentage-is-imported.md)
- [A database's value was stored as the field's default](typed-value-from-postgres-becomes-the-default.md)
- [Go's `Sync` waited for ever on a retired version](go-sync-waits-for-ever-on-a-retired-version.md)
- [A moved record's history starts at its arrival](moved-records-history-starts-at-its-arrival.md)
- [An item that was entered again was doubled by the automatic retry](automatic-retry-doubles-an-item.md)
- [Nodes at their limit fell behind a load that release 0.2 carried](busy-nodes-fall-behind-release-0.2.md)
- [A device showed a child without its job, once the job had moved and been erased](erasure-uncovers-an-old-copys-child.md)
- [The conflict over an overdraft showed 0 on both sides, and a keep did not mend the sum](overdraft-conflict-shows-zero-twice.md)
- [A typed figure took a sum below zero with no conflict, after a clearing that its author had not seen](recount-after-an-unseen-clearing-is-untold.md)
- [A restored form brought back an entry that a colleague had removed](restored-form-brings-back-a-removed-entry.md)
- [A search threw on a list of dates, and matched an unwrapped reference](search-throws-on-a-list-of-dates.md)
- [A second save from one record doubled or dropped what the first had added](second-save-doubles-a-changed-addition.md)
- [Every release called itself 0.1.0](every-release-calls-itself-0.1.0.md)
- [An erased value stayed in one game of the check of a record's life](erased-value-stays-in-one-game-of-lifecycle.md)
- [An import can skip a new row once a number has become text](new-row-is-skipped-after-a-field-becomes-text.md)
- [A sign-out removed the previous user's records](sign-out-removes-the-previous-users-records.md)
- [A new blank row kept an earlier row from being retried](new-blank-row-keeps-an-earlier-row-from-its-retry.md)
- [A restored form cleared its user's later note](restored-form-clears-its-users-later-note.md)
- [A retry deleted a form's new row](retry-of-a-needless-rejection-deletes-a-new-row.md)
- [Two old apps that picked one lead each added him](two-old-apps-that-pick-one-lead-each-add-him.md)

## Found in release 0.4 before it was released

- [A kept change brought back an item that a colleague had removed, and she was not told](kept-stray-undoes-a-waiting-removal.md)
- [After a restore, the PostgreSQL source doubled a device's addition, or lost the office's](source-miscounts-parts-that-wait.md)
- [`erase record` failed in a test on an overloaded machine](test-of-erasure-meets-a-stalled-node.md)
- [A refused device did not tell operators of its pending edits](refused-device-hides-its-work.md)
- [A test of followers compared a copy with records from before a repair](test-of-a-follower-races-a-repair.md)
- [A test's abandoned client packed into its successor's storage](abandoned-client-packs-in-a-test.md)
- [A node's pause is charged to whoever was reading or writing](pause-is-charged-to-a-reader.md)
- [When every disk stalled at once, two nodes were handed all the shards](disks-that-stall-together-crowd-two-nodes.md)
- [The judge of histories blamed a device for showing a pending figure rightly](judge-lacked-a-figures-revision.md)
- [The judge of sums blamed the server for two right figures](judge-of-sums-lacked-two-rules.md)
- [After a restore, an edit stayed held although its record had returned](held-edit-misses-a-child-born-elsewhere.md)
- [A row of verdicts took the last room of a full storage](shared-verdicts-take-the-last-room.md)
- [A sweep hid a store's records from the release that wrote it](sweep-hides-rows-from-earlier-release.md)

## Limits

[The manual](../../docs/reference/limits.md) states each of these.

- [A slow copy of a shard keeps erased values past the hour](copy-keeps-erased-values.md)
- [Seeds on empty or early disks began a second history while they were cut off](cut-off-founders-begin-a-second-history.md)
- [Two nodes of three wait for an operator, if one of them had lost its vote](demoted-node-needs-an-operator.md)
- [A browser that was over its quota can hide its own applied edits until it syncs](discarded-edits-are-hidden-until-a-sync.md)
- [Erasures can hold a shard's edits back until its copy ends](erasures-starve-edits-during-a-copy.md)

## Open in release 0.2

Each file says what was tried. [The known issues](../../docs/known-issues.md) says which bugs are open now.

- [The second audit blames a device that was put back to an old copy twice](audit-overlooks-a-second-old-copy.md)
- [A conflict names a collection that the app does not have](conflict-names-a-hidden-collection.md)
- [After a restore, an acknowledged create shows on a lost record from the other side of a partition](create-shows-on-a-lost-record-across-a-partition.md)
- [An array's item outlives the erasure of its record, if it once had another](moved-item-outlives-erasure.md)
- [In WebKit, a page that stops while it stores a file holds up the others](stopped-page-blocks-webkit.md)
- [In Firefox, one lost file of a large row made every launch fail](lost-file-stops-firefox.md)
- [An item that comes back undoes an order or a removal in silence](items-that-come-back.md)
- [Five failures of the fault suite and of the laws, none of them a lost edit](doubts-in-the-fault-suite.md)
- [A tab that kept saving without the lock stopped another's sync](saves-starve-a-staged-transaction.md)
- [Two devices of one subject held up each other's pushes across shards](one-subject-stalls-its-own-span.md)
- [A ruling starved behind its arbiter, and spaces on three shards waited for it](a-ruling-starves-behind-its-arbiter.md)
- [Two conflicts that depended on how things were stored](results-that-depend-on-storage.md)
- [The PostgreSQL source missed changes that replication does not carry](source-misses-partitions.md)
- [A PostgreSQL source that started as new could not write to a record that had moved](source-cannot-adopt-a-moved-record.md)
- [A restored tablet applied edits twice behind one that was forbidden](forbidden-edit-ends-inheritance.md)
- [The PostgreSQL source forgot a delete that had to wait](source-forgets-a-delete-that-waits.md)
- [A live sum lagged behind `list`, and was taken for a wrong one](live-sum-lags-behind-list.md)
- [The check of the upgrade expected a move that is now refused](upgrade-check-expects-a-refused-move.md)
- [The PostgreSQL source took a lost addition out of a sum twice](source-takes-a-lost-addition-out-twice.md)
- [A job that moved between the ends of two downloads showed in neither space](job-moves-between-two-downloads.md)
- [Three bugs that the resolver's laws found on new seeds](laws-on-new-seeds.md)
- [A founder that had yet to catch up let the other founders begin a second history](founder-below-its-floor-lets-the-others-start.md)

## Bugs of release 0.4

- [Beside a node of release 0.4, the end of a queued move was misread](end-of-a-move-is-misread-beside-release-04.md)
- [A Go tablet that had filled its disk never recovered](full-go-tablet-never-recovers.md)
- [Hundreds of unsent photos stalled a Go device](go-device-stalls-on-hundreds-of-photos.md)
- [The Go client never uploaded a file that was attached again](go-file-attached-again-is-never-uploaded.md)
- [Two readers of one photo broke each other in the Go client](go-readers-of-one-photo-break-each-other.md)
- [Go and Kotlin rounded a long integer](go-rounds-a-long-integer.md)
- [Go and Kotlin tablets lost their photos in a restore](go-tablet-loses-its-photos-in-a-restore.md)
- [Kotlin hung after one answer did not fit the heap](kotlin-hangs-after-a-large-answer.md)
- [A Kotlin app was never told that an edit was lost](kotlin-is-not-told-of-damage.md)
- [Kotlin made one thread's writes out of order](kotlin-writes-are-made-out-of-order.md)
- [One bad block stopped a Go device for good](one-bad-block-stops-a-go-device.md)
- [Photos never left a nearly full Go tablet](photos-never-leave-a-nearly-full-go-tablet.md)
- [Three nodes on old disks left a tablet `synced` and wrong](cluster-on-old-disks-leaves-a-tablet-wrong.md)
- [After a long stop, a follower removed all earlier points at once for a fresh erasure](follower-dates-an-erasure-from-its-last-point.md)
- [A follower deleted every good restore point when its cluster was started on old disks](follower-deletes-good-points-for-old-disks.md)
- [`adopt-files` before `cluster abandon` brought a revoked token back](old-disks-seal-the-store-that-they-adopt.md)
- [A restore vouched for a file store that was older than its backup](restore-trusts-an-old-copy-of-the-store.md)
- [Scopes that were narrowed under release 0.4 were served again after a restore](scopes-narrowed-before-an-upgrade-are-not-noted.md)
- [A held edit stayed held after its rule had been mended](held-edit-is-judged-by-rules-that-were-mended.md)
- [The check of crews called a user untold whose own retry had put two items back](judge-blames-a-retry-that-undoes-a-twin-reordering.md)
- [The test of a warm deputy killed the leader between two folds](test-of-a-deputy-races-a-fold.md)
- [A node with a full disk went on taking revoked tokens](full-disk-keeps-an-old-list-of-revocations.md)
- [A late edit wrote to another group's record under the permission of an edit with the same number](late-edit-borrows-the-permission-of-another.md)
- [A publication was confirmed although only half of the nodes had stored it](publication-confirmed-by-half-of-the-nodes.md)
- [A node that returned while the directory was down went on taking a revoked token](returning-node-misses-a-revocation.md)
- [A removal through a convert takes hidden values with it](a-convert-takes-hidden-values.md)
- [A figure that is typed over a wrongly shown sum drops the loose items](a-figure-over-a-wrong-sum-drops-the-remainder.md)
- [To correct a map's key destroys a newer version's items](a-map-key-takes-hidden-items.md)
- [A program saves a wrong lens's figure, and nobody is told](a-program-saves-a-wrong-view-untold.md)
- [A relaunch voids a write to a field that follows a formula](a-relaunch-voids-a-write-over-a-formula.md)
- [A removed entry takes records that a filter hid](a-removed-entry-takes-filtered-records.md)
- [A write to a part silently undoes a merge of the whole](a-write-to-a-part-undoes-a-merge.md)
- [One addition wipes an array that could not be translated](an-addition-wipes-an-untranslated-array.md)
- [An amendment drops what was written to computed rows](an-amendment-drops-what-was-written-to-rows.md)
- [An amendment takes back removals, and corrupts figures that nobody typed](an-amendment-undoes-acknowledged-changes.md)
- [An old app's text brings back a deleted row](an-old-app-brings-back-a-deleted-row.md)
- [Expiry changes the base of an import whose write was merged](expiry-changes-the-base-of-a-merged-import.md)
- [The author of a removed photo is not the one who is told](the-wrong-author-is-told-of-a-hidden-value.md)
- [In a rolling upgrade, a node of release 0.4 accepted an unsafe recovery and served former scopes](old-node-accepts-an-unsafe-recovery.md)
- [Under the shipped systemd unit, every node was killed as soon as it had work](systemd-unit-kills-a-busy-node.md)
- [After a restore, held work was never judged again once its job had moved](held-work-is-stranded-when-its-job-moves.md)
- [After a restore, offline work was refused for good if its assignment returned later](offline-work-is-refused-before-its-assignment-returns.md)
- [After a restore, an acknowledged move was rejected for good if it returned before its record](restore-rejects-an-acknowledged-move.md)
- [After a restore, the earlier of two queued moves could undo the later](restore-undoes-the-later-of-two-moves.md)
- [A revert missed the edits of a device whose clock was ahead](revert-misses-a-device-whose-clock-is-ahead.md)
- [After a restore, former holders were read in the order in which devices came back](tenures-are-read-in-the-order-of-return.md)
- [After a restore, a crew's work was rejected if it returned before the move that had brought its job](work-is-rejected-before-its-job-has-moved-again.md)
- [The PostgreSQL source became the synchronous standby, and stopped every commit](source-becomes-the-synchronous-standby.md)
- [A row that the database had deleted came back with its restored parent](source-deleted-row-comes-back.md)
- [Write-back garbled times and bytes, and an array of boxes was cut at its commas](source-garbles-times-and-bytes.md)
- [A restarted source deleted the records of a half-reloaded table](source-half-reloaded-table.md)
- [A child that was hidden or elsewhere when it was made never became a row](source-hidden-child-never-becomes-a-row.md)
- [The source lost deletes once the log was trimmed](source-loses-deletes-in-a-trimmed-log.md)
- [A migration of the database made the source delete every record](source-migration-deletes-every-record.md)
- [A field that is computed from another record was never written back](source-misses-computed-fields.md)
- [What a trigger kept did not come round](source-misses-what-a-trigger-keeps.md)
- [A move that could not be written back was not listed](source-move-is-not-written-back.md)
- [A name or a setting of the database stopped the source](source-names-and-settings-stop-it.md)
- [A record with a row's id in another space changed that row](source-namesake-changes-a-row.md)
- [A transaction that was held and then refused was never sent again](source-never-resends-a-held-edit.md)
- [An unlogged partition, or one with another identity, lost changes](source-odd-partition-loses-changes.md)
- [One id, byte or long key stopped all of the source's work](source-odd-text-stops-everything.md)
- [The database's older reassignment undid a dispatcher's move, and nobody was told](source-overrules-a-move-untold.md)
- [Starting the PostgreSQL source made the database's own updates fail](source-publication-breaks-updates.md)
- [One space in quarantine stopped the source for all](source-quarantine-stops-all-spaces.md)
- [A source that started as new said nothing of records that had no row](source-records-with-no-row-are-unlisted.md)
- [After a restore, a refused edit made the source repeat a device's work](source-refused-part-repeats-a-devices-work.md)
- [A slot that was made again or advanced skipped changes](source-remade-slot-skips-changes.md)
- [A renamed table was copied as new](source-renamed-table-is-copied-as-new.md)
- [Renumbering rows under a deferrable key deleted their records](source-renumbering-deletes-records.md)
- [An amendment that was repeated after a restore left the row wrong](source-repeated-amendment-leaves-a-row-wrong.md)
- [A time in the hour that the clocks repeat froze its row](source-repeated-hour-freezes-a-row.md)
- [A row that write-back deleted came back without the database's own columns](source-restored-row-lacks-columns.md)
- [A move wrote the wrong region and crew](source-splits-a-space-wrongly.md)
- [A transaction across many spaces was split in each](source-splits-a-wide-transaction.md)
- [Records stayed stale after changes that the stream lacks](source-stale-after-unstreamed-changes.md)
- [A sum doubled if an admin applied the source's rejected edit](source-sum-doubles-when-an-admin-applies.md)
- [After a restore, write-back took a row's sum backwards](source-sum-goes-back-after-a-restore.md)
- [An upgraded source doubled the edits that were waiting after a restore](source-upgrade-doubles-waiting-edits.md)
- [Write-back put a stand-in over the database's value](source-writes-a-stand-in.md)
- [A child went with the parent whose field was first in the alphabet](child-goes-with-the-parent-that-sorts-first.md)
- [The conflict of a delete named a record and an author outside the scope](delete-conflict-names-an-unreadable-record.md)
- [The next user of a tablet got the last user's jobs](download-is-resumed-for-another-user.md)
- [To erase a field that a scope read opened the records that it had kept out](erasing-a-field-opens-a-scope.md)
- [A hidden field that starts from others was computed on the device](hidden-formula-is-computed-on-the-device.md)
- [A hidden required field got ordinary saves refused](hidden-required-field-refuses-saves.md)
- [The removal of a hidden field hid a converted field, and refused edits to it for good](misfit-hides-and-refuses-unrelated-fields.md)
- [A new field of a hidden object was served, and so was a list that replaced a hidden field](new-parts-of-a-hidden-value-are-served.md)
- [A token with a part overwrote and deleted jobs that it had never held](part-writes-to-any-record.md)
- [A removed hidden field was served once the rules were published again, and its replacement after a rollback](removed-hidden-field-is-served.md)
- [A scope on an entity gave none of the records that refer to it](scope-of-an-entity-gives-nothing.md)
- [An offline undo on a reassigned job was refused](undo-on-a-reassigned-job-is-refused.md)
- [`until` with a date was accepted and ignored](until-ignores-a-date.md)
- [A rule's verdicts gave away a hidden price](verdicts-give-away-a-hidden-value.md)
- [An unrelated erasure made the sink wipe a column of the database's owner](erasure-wiped-a-column-of-the-sinks-owner.md)
- [The feed of edits and webhooks never told of an amendment](feed-of-edits-hid-an-amendment.md)
- [A cursor of a job's old space hides an overwrite in its new one](a-cursor-of-the-old-space-covers-the-new.md)
- [A former holder's held edit is refused when it is released](a-former-holders-held-edit-is-refused.md)
- [A held edit expires, and its tablet says that it is safe](a-held-edit-expires-untold.md)
- [A hidden field is overwritten with no conflict](a-hidden-field-is-overwritten-unseen.md)
- [A tablet silently overwrites a record that it was never sent](a-part-overwrites-a-record-it-never-held.md)
- [A tablet's delete hides colleagues' records with no conflict](a-parts-delete-hides-colleagues-work.md)
- [The retry of a refused move writes its fields alone](a-retry-parts-a-move-from-its-fields.md)
- [An increment starts a sum from a figure that nobody had](an-increment-starts-from-neither-order.md)
- [An upsert that drops an item silently hides the work below it](an-upsert-hides-work-below-an-item.md)
- [Two replacements of one item of a list both stay, and nobody is told](two-replacements-of-one-item-both-stay.md)
- [A restored form repeated its save after an upgrade](converted-form-repeats-its-save.md)
- [JSON of the greatest depth crashed a Go form](deep-json-crashes-a-go-form.md)
- [A failed save was written inside a transaction](failed-save-is-written-inside-a-transaction.md)
- [The form of a moved job could not be saved after any erasure](form-of-a-moved-job-fails-after-an-erasure.md)
- [A form that went back after a rejection repeated its later saves](form-that-goes-back-repeats-later-saves.md)
- [A Go form's next save wrote to the job that it had copied from](go-forms-next-save-lacks-its-entries-ids.md)
- [The changes of a rejected save could never be saved again](rejected-saves-changes-cannot-be-saved-again.md)
- [A restored Go form of a job that had left wiped its array, or repeated its save](restored-go-form-of-a-departed-job.md)
- [A retried save counted again when its form saved](retried-save-counts-again.md)
- [A save was dropped after its user had undone the last](save-is-dropped-after-an-undo.md)
- [Two forms' items became one](two-forms-items-become-one.md)
- [With another TMPDIR, every test in a browser failed](packaged-browser-has-no-fonts-outside-tmp.md)
- [The check of upgrades expected a conflict that release 0.1 opened only after the kill](upgrade-check-expects-a-conflict-from-after-the-kill.md)
- [The restore command of release 0.4 had a newer cluster serve scopes that had been narrowed](earlier-restore-command-serves-wide-scopes.md)
- [An export dropped or repeated an array's item that changed jobs](export-drops-an-item-that-changes-jobs.md)
- [An export left out a job that was moving to a new space](export-misses-a-job-in-a-new-space.md)
- [One erasure kept a restored cluster closed for minutes](one-erasure-keeps-a-restore-closed.md)
- [An HTTP edit that was sent again after a restore made other changes than at first](resent-http-edit-is-worked-out-afresh.md)
- [A revert succeeded and left damage in a job that had moved, or was moving](revert-misses-a-record-that-has-moved.md)
- [After a restore, a revert left a job deleted and reported success](revert-reads-the-order-of-return.md)
- [`rules why` failed once the rules' version was retired](rules-why-fails-at-a-retired-version.md)
- [`sink --once` succeeded without a job that was moving](sink-once-ends-without-a-moving-job.md)
- [A restore undid erasures and revocations that the file store had never been told of](store-lacks-a-decision-that-stands.md)
- [The source's copy and a change to its table waited for each other](source-copy-waits-for-its-own-waiter.md)
- [After a restore, a deleted child kept its row while an edit waited for it](source-deleted-child-waits-for-a-part.md)
- [A hidden value is in no conflict once an old app has written beside it](a-hidden-value-loses-its-claim.md)
- [A queued move is rejected although its job has moved](a-rejected-move-has-moved-its-job.md)
- [A log that took no more froze its node](blocked-log-freezes-a-node.md)
- [Commands waited for a paused node, and a backup did so for ever](commands-wait-for-a-paused-node.md)
- [Conflicts over smaller values had no bound](conflicts-of-smaller-values-have-no-bound.md)
- [A device stayed at a node whose clock was wrong](device-stays-at-a-wrong-clock.md)
- [A device waited for minutes behind a silent zone](device-waits-behind-a-silent-zone.md)
- [Devices stayed at a node whose disk hung or was completely full](devices-stay-at-a-stalled-disk.md)
- [Late edits to scattered records never got a verdict](late-edits-are-located-all-at-once.md)
- [Releases of a large stage undid each other](releases-undo-each-other.md)
- [A device with a part never finished on brief connections](return-of-a-part-keeps-no-progress.md)
- [The scratch file took the disk's reserve, and all writes stopped](scratch-file-stops-all-writes.md)
- [Settling many conflicts cost their square](settling-conflicts-costs-their-square.md)
- [A shard could not move off nearly full disks](shard-cannot-leave-full-disks.md)
- [Pushes across a lost shard stopped backlogs for a healthy one](span-waits-for-a-lost-shard.md)
- [A split stopped a space on another shard](split-stops-a-space-on-another-shard.md)
- [A table that was cut short stopped its shard](table-cut-short-stops-a-shard.md)
- [One flipped bit in a chunk's name hid its records for good](damaged-name-of-a-chunk-hides-records.md)
- [The example's cards named no job, and nothing counted them](example-cards-name-no-job.md)
- [The example's contractor lost each inspection that he made](example-contractor-loses-his-new-inspection.md)
- [The example's form did not mark a value that it could not show](example-form-hides-an-untranslated-value.md)
- [The example showed a conflict's withheld values as null](example-shows-withheld-values-as-null.md)
- [On expo-sqlite, records vanished while a space was left](expo-records-vanish-during-a-sweep.md)
- [One failed fetch of a chunk of code stopped a browser from syncing](failed-fetch-of-a-chunk-stops-a-browser.md)
- [A full device sent nothing after its upgrade from release 0.3](full-device-sends-nothing-after-the-upgrade.md)
- [A Go download never finished on brief connections](go-download-never-finishes-on-brief-connections.md)
- [A Go save undid a change to a map that it had never touched](go-save-writes-an-untouched-map.md)
- [Items could not be grouped or joined by their parent](items-cannot-be-grouped-by-their-parent.md)
- [A Kotlin form blanked the formulas of a new item](kotlin-form-blanks-a-new-items-formulas.md)
- [A save failed if it listed two edits for a job that had left](second-listed-edit-of-a-departed-job-fails.md)
- [A bad row of an upsert was applied once a rule was mended](bad-row-of-an-upsert-was-applied-later.md)
- [A changed file succeeded if its record had been deleted](changed-file-succeeded-for-a-deleted-record.md)
- [An import revived a deleted record once that had expired](import-revived-an-expired-record.md)
- [A row that changed its space brought back an erased or deleted record](reassigned-row-brought-back-an-erased-record.md)
- [An upsert that was repeated, or run twice at once, added to a sum twice](repeated-upsert-added-to-a-sum-twice.md)
- [Rows with no ids were imported twice after a column, a heading or a default changed](rows-with-no-ids-were-not-recognised.md)
- [The same file made an item with no id again, after its erasure or its move](same-file-made-an-item-with-no-id-again.md)
- [The same file restored an item that a technician had deleted](same-file-restored-a-deleted-item.md)
- [The same file undid a technician's move of an array's item, and a move overwrote her values](same-file-undid-the-move-of-an-item.md)
- [An unchanged file undid the value that another source had imported](unchanged-import-undid-another-sources-value.md)
- [An unchanged row was bad on every night once its record or an item had left the space](unchanged-row-was-bad-after-a-move.md)
- [An upsert blamed a filter for a record that moved while it ran](upsert-blamed-a-filter-for-a-move.md)
- [An upsert counted a change to a removed item that it never made](upsert-counted-a-change-to-a-removed-item.md)
- [An upsert dropped every change to the array's items of a record that had moved](upsert-dropped-changes-to-items-of-a-moved-record.md)
- [The upsert of release 0.3 overwrote a technician's work on a newer node](upsert-of-0.3-overwrote-work.md)
- [An upsert took a default, a formula's value or a lens's for its last cell](upsert-took-a-default-or-a-formula-for-its-last-cell.md)
- [A node with a nearly full disk keeps erased values](full-node-keeps-erased-values.md)
- [Saves to a wide record slowed down](saves-to-a-wide-record-slow-down.md)
- [The correction of a misled write guesses wrongly, in silence](a-corrected-write-guesses-wrongly.md)
- [To hide a field ends conflicts among those who see it](hiding-a-field-ends-its-conflicts.md)
- [A refused offline edit was applied after a restore, once a later value hid its own](held-refusal-passes-when-it-gives-way.md)
- [After an unsafe recovery, late edits were rejected as `overtaken` by nothing](late-edits-are-overtaken-by-their-own-receipts.md)
- [After a restore, a job that had been kept was deleted again](restore-deletes-a-job-that-was-kept.md)
- [A restore lost the edits of a device that had left their space, and nobody was told](restore-loses-the-edits-of-a-space-that-was-left.md)
- [An erased photo stayed on the tablet that took it](erased-photo-stays-on-the-tablet.md)
- [The next user saw the last one's records if his token failed](failed-token-shows-the-last-user.md)
- [A removed price was served beside a formula that was hidden from some, and a new item could search for one](first-fix-of-hiding-left-two-ways-round.md)
- [The first guard against changing others' records refused honest work, and let newcomers in](first-guard-of-tenure-was-wrong-both-ways.md)
- [One user's move, retry or file became the next user's](go-calls-outlive-their-user.md)
- [A Go tablet went back to the signed-out user at a relaunch](go-launch-forgets-a-change-of-user.md)
- [Go's sign-out did not count the edits that wait for access](go-sign-out-misses-edits-that-wait-for-access.md)
- [A look-up answered from a different cluster](look-up-answers-from-another-cluster.md)
- [A new copy of a part came without its user's notices](new-copy-lacks-its-users-notices.md)
- [A token with a part fetched the file of a job that was not hers](part-fetches-any-file-by-its-hash.md)
- [A device sent its token and its backlog to whoever answered at a remembered node's name](remembered-node-is-trusted-unproven.md)
- [A sign-out dropped a colleague's edits, which a restore then needed](sign-out-drops-a-colleagues-history.md)
- [A sign-out left a half-downloaded space in the tablet's file](sign-out-leaves-a-half-download.md)
- [An unfinished download showed a withheld conflict to the last user](unfinished-download-changes-anothers-conflicts.md)
- [An upload waited for another user's edit](upload-waits-for-another-users-edit.md)
- [The download of a part started again under each new index](download-of-a-part-starts-again.md)
- [A restore lost a move that was on its way round, and the source never made it again](source-forgets-a-move-on-its-way-round.md)
- [The source missed edits, and losses, if the log was trimmed after a restore](source-misses-a-trim-behind-a-restore.md)
- [After a restore, the source repeated a move that had not been lost](source-repeats-a-move-that-was-not-lost.md)
- [After a restore, the source sent an edit to no space, and stopped for good](source-sends-an-edit-to-no-space.md)
- [A backlog of edits made under a wrong lens stalled its space](a-backlog-after-an-amendment-stalls-its-space.md)
- [Removals from a map with hidden fields stalled its space](removals-from-a-map-with-hidden-fields-stall-its-space.md)
- [A change was placed by what only a wrong lens had shown](a-change-is-placed-by-what-only-a-wrong-lens-showed.md)
- [After a restore, a refused edit no longer named its rule](held-refusal-does-not-name-its-rule.md)
- [The check of a record's life failed on a hold that it did not know](lifecycle-judge-lacks-the-hold-for-a-move.md)
- [A node with a nearly full disk deleted the last copy of a shard](full-node-deletes-the-last-copy.md)
- [A copied reference never counted as uploaded once its job had left her](copied-reference-never-counts-as-uploaded.md)
- [A sign-out stranded the work of a Go app that has no tokens](go-sign-out-strands-work-with-no-user.md)
- [A table that the source no longer followed stayed published, and its updates could fail](source-leaves-a-table-published.md)
- [A second restore made the source write a backup's values over the database's](source-second-restore-overwrites-rows.md)
- [After an upgrade, the source deleted the records of a table that was truncated while it was not published](source-trusts-a-table-that-it-unpublished.md)
- [The source upgraded its schema and then refused the tables, so that neither release ran](source-upgrades-before-it-refuses.md)
- [An export failed for an item that had never moved](export-fails-when-a-log-is-trimmed.md)
- [A refused edit took effect after its user had done the work again](refused-edit-is-released-by-new-work.md)
- [The test of `erase again` raced the restore's own erasure](test-of-erasing-again-races-the-restores-own-erasure.md)
- [A column of the database's owner kept an erased value in the sink](owners-column-kept-an-erased-value-in-the-sink.md)
- [An unchanged row was bad if a rule had frozen its record](unchanged-row-was-bad-if-a-rule-froze-its-record.md)
- [An upsert of release 0.4 conflicted with its own last run](upsert-of-0.4-conflicted-with-itself.md)
- [After an amendment, a move of an item had a needless conflict](a-move-after-an-amendment-has-a-needless-conflict.md)
- [An amendment kept the order that a wrong lens had given](an-amendment-keeps-the-wrong-order.md)
- [An amendment removed one figure in place of another](an-amendment-removes-the-wrong-figure.md)
- [An amendment wiped a map that a wrong lens had shown as unset](an-amendment-wipes-a-map-that-was-shown-as-unset.md)
- [A write that could not be corrected removed a figure that was spelled alike](an-uncorrected-write-removes-a-like-figure.md)
- [No node was ready while all disks stalled](no-node-is-ready-while-all-disks-stall.md)
- [A form whose job had moved was judged as a restored one](form-of-a-moved-job-is-judged-as-restored.md)
- [A form repeated a save that had cancelled a colleague's change to a sum](form-repeats-a-save-that-cancelled-a-colleagues.md)
- [An open form forgot its saves when their notes went](open-form-forgets-its-saves-with-their-notes.md)
- [A former writer to the whole space passed for a user of release 0.4](former-clerk-passes-for-a-user-of-04.md)
- [After a restore, an edit stayed held for good if the source made its item again in another space](source-makes-a-child-where-edits-cannot-find-it.md)
- [A node whose disk hung still took a revoked token, after the fix for that](hung-disk-stops-the-first-poll-of-revocations.md)
- [A device with a part of a space loses an edit untold when every disk is put back](device-with-a-part-loses-an-edit-to-old-disks.md)
- [A move that is held after a restore can be made although its token has been revoked](held-move-outlives-its-token.md)
- [A flipped bit in the key of a queued edit leaves edits unsent, and the SDK says that it is synced](flipped-bit-in-a-queued-edits-key-goes-unnoticed.md)
- [A form repeats its change if another screen has brought its sum back to the figure that it showed](form-repeats-a-save-once-its-sum-is-back.md)
- [A browser that is over its quota can be launched again without its acknowledged edits](full-browser-relaunches-without-acknowledged-edits.md)
- [A record that a Go app creates from a generated struct gets zeros in place of its defaults and formulas](go-create-from-a-struct-skips-defaults.md)
- [A Go download starts again from its first byte if its link is down for over a minute](go-download-starts-again-after-a-minute.md)
- [Kotlin's and Swift's `create` leave out a value that equals its default](kotlin-create-drops-a-value-that-equals-its-default.md)
- [A Kotlin or Swift query with the bound `Long.MAX_VALUE` fails as `invalid`](native-query-refuses-the-largest-long.md)
- [One refused row gives later sums in its request needless conflicts](one-refused-row-opens-conflicts-over-other-sums.md)
- [After any erasure, an open Go form can bring back an item that a colleague has removed](open-go-form-brings-back-an-item-after-an-erasure.md)
- [A restored Go form's change to a sum conflicts with itself](restored-go-form-conflicts-with-itself-over-a-sum.md)
- [A deleted child keeps its row if the source's role cannot read a table that refers to it](source-cannot-delete-a-child-without-more-grants.md)
- [After a restore, a returning edit is refused or held in some long days with the PostgreSQL source](source-days-fail-after-a-restore.md)
- [The source doubles a sum whose column is added with its figures](source-doubles-a-sum-column-added-with-its-figures.md)
- [After a table is rewritten, the source waits for every open transaction](source-stalls-after-a-table-is-rewritten.md)
- [A sum that is lowered during the source's upgrade is listed as `restored`](source-upgrade-lists-a-lowered-sum-as-restored.md)
- [Every look-up waits for a silent first node](every-look-up-waits-for-a-silent-first-node.md)
- [A shard with nearly full disks stops a space on another shard](full-shard-stops-a-space-on-another.md)
- [A Go app with a part of a space cannot download its files](go-device-with-a-part-cannot-download-files.md)
- [A late edit gets no verdict if its job has moved hundreds of times](late-edit-never-finds-a-much-moved-job.md)
- [A tablet keeps erased values after a launch of the SDK of release 0.3](refused-launch-of-the-old-sdk-keeps-erased-values.md)
- [A recount overwrites a hidden sum with no conflict](a-recount-overwrites-a-hidden-sum.md)
- [An amendment changes the ids of computed rows, so a stored id names no row](an-amendment-changes-the-ids-of-computed-rows.md)
- [A removal takes the wrong member if a wrong lens showed a set's own members](an-amendment-misses-a-set-with-the-same-members.md)
- [An offline write stays on an entity that an amendment has replaced](an-offline-write-stays-on-a-replaced-entity.md)
- [The first upsert after an upgrade conflicts needlessly with offline work](first-upsert-after-an-upgrade-conflicts-with-offline-work.md)
- [An import of rows with no ids reads their whole collection](import-of-rows-with-no-ids-reads-the-whole-collection.md)
- [A row at an older version replaces somebody's enum value with no conflict](row-at-an-older-version-replaces-an-enum-value.md)
- [The sink keeps an erased value if a trigger refuses both updates and inserts](sink-keeps-an-erased-value-if-a-trigger-refuses-inserts-too.md)
- [An item's unchanged row is bad on every night once its former holder has moved](unchanged-row-is-bad-once-its-items-former-holder-has-moved.md)
- [An upsert makes an erased item with no id again](upsert-brings-back-an-erased-item-with-no-id.md)
- [A newly filled cell that equals its default is not written](upsert-drops-a-cell-that-equals-its-default.md)
- [An upsert leaves a value behind when two subjects take turns with one source](upsert-leaves-a-value-when-two-subjects-take-turns.md)
- [A webhook is not told of an amendment in a quiet space](webhook-of-a-quiet-space-is-not-told-of-an-amendment.md)
- [Idle spaces stalled every edit](idle-spaces-stall-every-edit.md)
- [One token's late edits held another group's space](late-edits-hold-another-groups-space.md)
- [Two people who each typed 300 over a sum of 500 got 100, with no conflict](two-typed-figures-add-up-untold.md)
- [A hot crew outgrew its leader's memory](hot-crew-outgrows-the-leaders-memory.md)
- [One backlog beside a long text stalled other groups](one-backlog-beside-a-long-text-stalls-other-groups.md)
- [A full node waited for a cold heir](a-full-node-waits-for-a-cold-heir.md)
- [A second starved node kept its shards](a-second-starved-node-keeps-its-shards.md)
- [A full leader was never relieved](full-leader-is-never-relieved.md)
- [A new version stalls live edits](a-new-version-stalls-live-edits.md)
- [The fleet checked the logs while repairs were still adding to them](fleet-checks-before-repairs-end.md)
- [A full device with a damaged name cannot open its store](full-device-with-a-damaged-name-cannot-open.md)
- [A Go save panics on a value that is not JSON](go-save-panics-on-a-value-that-is-not-json.md)
- [A Go save passes over a nil array or map that has a default](go-save-passes-over-a-nil-array.md)
- [A typed create is refused although its edit sets the doubted field](typed-create-is-refused-although-its-edit-sets-the-field.md)
- [An upsert into a union drops the changed row of a moved record](upsert-into-a-union-drops-the-row-of-a-moved-record.md)
- [An upsert into a union takes every list for that of the last source](upsert-into-a-union-takes-every-list-for-the-last-sources.md)
- [An upsert reads a history for each row that adds an item](upsert-reads-a-history-for-each-row-that-adds-an-item.md)
- [A brief connection was given a socket that had nearly had its time](brief-connection-gets-a-used-socket.md)
- [A restore hides a race of typed figures](a-restore-hides-a-race-of-typed-figures.md)
- [A restore makes an amendment new again](a-restore-makes-an-amendment-new-again.md)
- [The download of a part lacked children](download-of-a-part-lacks-children.md)
- [The twin stories expected a typed figure of release 0.1](twins-expect-a-typed-figure-of-release-01.md)
- [A late child of an erased job kept its values, after an upgrade from release 0.1](late-child-keeps-its-values-after-an-upgrade-from-01.md)
- [The check of upgrades expected both releases to answer a new request alike](upgrade-check-expects-the-same-answers-to-new-requests.md)
- [For a week, a token with a part could change any record](any-record-could-be-changed-for-a-week.md)
- [A kept reference fetched its file, and a copied one never got it](kept-reference-fetches-its-file.md)
- [The source counts additions twice in a sum's column that is dropped and added again](source-counts-twice-in-a-column-that-is-added-again.md)
- [`--twins same` brings back an erased row that release 0.3 or 0.4 imported](twins-same-brings-back-an-erased-row-of-release-04.md)
- [A delete hid records that its device had not been sent, with no conflict](delete-hides-records-that-its-device-was-never-sent.md)
- [A hidden value was overwritten with no conflict, once its hiding was lifted or if it had a formula](hidden-value-is-overwritten-once-the-hiding-is-lifted.md)
- [A late HTTP edit puts a moved child below a job that has stayed behind](late-http-edit-strands-a-child.md)
- [A row whose id is that of a deleted record stays out of sight, and is later deleted](source-creates-a-deleted-record-out-of-sight.md)
- [A column's default replaces what a technician has just typed](source-default-replaces-what-was-just-typed.md)
- [The source deletes the database's rows that its version filters out](source-deletes-rows-that-a-filter-hides.md)
- [The source does not know that a later version has made a field a sum](source-does-not-know-a-sum-of-a-later-version.md)
- [A corrected `--time-zone` leaves every record wrong](source-ignores-a-corrected-time-zone.md)
- [Work on a job's children never reaches the database if the job's row is deleted and inserted again](source-misses-children-that-return-with-their-parent.md)
- [A row that is put back gets the field's values in columns that are not written back](source-puts-a-row-back-with-the-fields-values.md)
- [A job that is raised and archived offline never reaches the database, and is not listed](source-says-nothing-of-a-record-that-left-before-it-had-a-row.md)
- [The delete of a row leaves its record on old tablets if the source's version filters that out](source-takes-a-filtered-record-for-deleted.md)
- [An upsert puts a moved child below a job that has stayed behind](upsert-strands-a-moved-child.md)
- [The conflict over a backlog's figures offers only the first](a-backlogs-conflict-offers-its-first-figure.md)
- [An addition that is held beyond the retention undoes a later removal](a-long-held-addition-undoes-a-removal.md)
- [To put back a nested item does not close the conflict over its removal](a-nested-items-conflict-outlives-its-return.md)
- [A quiet space rejects a new write to an entity that an amendment has split](a-quiet-space-rejects-a-new-write-to-a-split-entity.md)
- [A removal takes the wrong member if a wrong lens showed the very same array](a-wrong-lens-shows-other-members-as-the-same-array.md)
- [An offline edit stores the former id of a computed row](an-offline-edit-stores-a-computed-rows-former-id.md)
- [An orphan's conflict stays open once its parent has moved in](an-orphans-conflict-outlives-its-parents-arrival.md)
- [Any rejected edit hid that a sum had started without a child](any-rejection-hides-a-sums-missing-child.md)
- [The source crashes PostgreSQL when it streams rows from before a column's type was changed](source-crashes-postgresql-after-a-comparison.md)
- [To reassign a job deletes the rows of its visits that a deleted asset hides](source-deletes-the-row-of-a-child-that-a-move-deletes.md)
- [A visit with a job and no asset never leaves the database](source-knows-only-one-parent-of-a-child.md)
- [An upsert gives a moved job a file that nobody can fetch](upsert-gives-a-moved-record-a-file-that-stays-behind.md)
- [Connected devices took up to 50 s to follow a shard](devices-follow-a-shard-slowly.md)
- [Full nodes passed shards among themselves](full-nodes-pass-shards-among-themselves.md)
- [No node was ready while all disks stalled and nobody wrote](no-node-is-ready-while-all-disks-stall-and-nobody-writes.md)
- [Devices' tests of their links fed an overload](tests-of-the-link-feed-an-overload.md)
- [An amendment served a field that had been hidden](amendment-serves-a-hidden-field.md)
- [A former holder's work was refused in five more ways](former-holder-is-refused-in-five-ways.md)
- [A device with a part missed news of its conflicts and held edits](part-misses-news-of-its-conflicts.md)
- [A single node sent a whole part again after edits outside it](single-node-sends-a-whole-part-again.md)
- [A held write is released onto an entity that an amendment has replaced](a-held-write-is-released-onto-a-replaced-entity.md)
- [A deferred trigger that refused one row stopped the sink](deferred-trigger-stops-the-sink.md)
- [An export during a restore succeeded with no records](export-during-a-restore-succeeds-with-no-records.md)
- [A revert missed damage that had returned before the work which it spoiled](revert-misses-damage-that-returned-first.md)
- [One row that a trigger would not delete kept other rows in the sink](sink-keeps-other-rows-behind-one-that-a-trigger-holds.md)
- [Two rows are bad if one gives the other a visit, and keeps one of its photos](upsert-cannot-keep-an-item-whose-parent-it-gives-away.md)
- [A cut and paste lost a value that the rules hid, with no conflict](cut-and-paste-loses-a-value-that-the-rules-hide.md)
- [A cut-off ended when its record returned to a space](cut-off-ends-when-a-record-returns.md)
- [A writer who was cut off from a record could give it a child](cut-off-writer-gives-the-record-a-child.md)
- [A delete hid a record that had been in another space, with no conflict](delete-hides-a-record-that-was-in-another-space.md)
- [A right to read the new space let a late edit past the guards](right-to-read-lifts-the-guards.md)
- [A backlog that a wrong lens misled read its record's history for each edit](a-misled-backlog-reads-its-history-for-each-edit.md)
- [Shortening a crowd's histories made the leader derive its texts' heads again](a-trimmed-history-drops-a-crowds-heads.md)
- [A rollback with an amendment overloaded a busy cluster](an-amendment-overloads-a-busy-cluster.md)
- [Long work on one record did not let other groups go first](long-work-on-one-record-does-not-yield.md)
- [Late edits that cross shards crawl between distant zones](late-edits-across-distant-zones-crawl.md)
- [A delete hid the jobs of a crew that its author had left and rejoined, with no conflict](delete-hides-the-jobs-of-a-crew-that-she-has-rejoined.md)
- [A record that moved in below a deleted one went out of sight, with no conflict](record-arrives-below-a-deleted-one.md)
- [A test abandoned a cluster before that had claimed its file store](test-abandons-a-cluster-before-it-has-claimed-its-store.md)
- [A record that has no row is forgotten if the source hears of its id in another space](source-forgets-a-record-for-a-lead-to-another-space.md)
- [A new child of a job that had moved twice was stranded, and edits to that job were rejected](child-of-a-job-that-moved-twice-is-stranded.md)
- [A form brought back an item that a colleague had removed, after a save that was rejected or withheld](form-forgets-its-saves-after-a-rejected-one.md)
- [The SDK's form of a job that its user had raised could not be saved once that had moved](form-of-an-own-new-job-fails-once-it-has-moved.md)
- [A Go form counted a sum twice after it had added an item with no id](go-form-counts-a-sum-twice-after-an-item-with-no-id.md)
- [A restored Go form of a job that had left dropped the removal of an entry, or wiped an array](restored-go-form-of-a-departed-job-drops-a-removal.md)
- [A restored SDK form wrote to the template that it had copied from](restored-sdk-form-writes-to-its-template.md)
- [Kotlin's and Swift's `create` of a live id left out a null or an empty list, untold](typed-create-of-a-live-id-keeps-a-null.md)
- [A restore adds an earlier increment to a figure that was kept](restore-adds-an-earlier-increment-to-a-figure-that-was-kept.md)
- [A restore and an amendment bring back a removed member](restore-and-amendment-bring-back-a-removed-member.md)
- [A restore brings back a deleted entity](restore-brings-back-a-deleted-entity.md)
- [A restore deletes a job that was kept and then worked on](restore-deletes-a-job-that-was-kept-and-then-worked-on.md)
- [A restore drops the conflict over two typed figures](restore-drops-the-conflict-over-two-typed-figures.md)
- [A restore lets an old app wipe an item of a wrapped list](restore-lets-an-old-app-wipe-an-item-of-a-wrapped-list.md)
- [A restore loses an increment that returns before two recounts](restore-loses-an-increment-that-returns-before-two-recounts.md)
- [A restore puts stale words into a text that started from a formula](restore-puts-stale-words-into-a-text-that-started-from-a-formula.md)
- [A restore rejects the move of a job that was later deleted and restored](restore-rejects-the-move-of-a-job-that-was-later-deleted-and-restored.md)
- [A restore that loses a migration wipes a sum](restore-that-loses-a-migration-wipes-a-sum.md)
- [A restore turns a cleared array into an empty one](restore-turns-a-cleared-array-into-an-empty-one.md)
- [A restore undoes an old app's write to a field that became child rows](restore-undoes-an-old-apps-write-to-a-field-that-became-child-rows.md)
- [A typed figure does not race the figure that a record was created with](a-first-creates-figure-has-no-rivals.md)
- [An honest reference stayed doubted, so colleagues never got its file](doubt-that-nobody-could-end.md)
- [A quiet space refused work from before its scopes](quiet-space-refuses-work-from-before-the-scopes.md)
- [After a restore, the assignment that offline work awaited had it refused](repeated-assignment-refuses-offline-work.md)
- [A program that saved a record back gave a kept reference its file](saving-back-ends-a-doubt.md)
- [The law that each op counts once failed in about one run of twenty](law-of-counted-ops-fails-after-a-torn-restore.md)
- [A connected device with a scope never reaches the entry that follows an amendment](a-scoped-device-never-reaches-an-amendments-entry.md)
- [A conflict was missed once a field no longer merged](a-conflict-is-missed-once-a-field-no-longer-merges.md)
- [A paused node undid a confirmed release or quarantine when it woke](a-paused-node-undoes-a-release.md)
- [The sink's trials parted rows that a deferred trigger judges together](a-trial-parts-rows-that-a-deferred-trigger-judges-together.md)
- [A delete had a conflict with children that its author had seen](delete-conflicts-with-children-that-it-had-seen.md)
- [An expired move of a record's new parent got a late edit refused](expired-move-of-a-new-parent-cuts-off-a-child.md)
- [Hiding a text from some users dropped the conflicts of those who saw it](hiding-a-text-drops-its-conflicts.md)
- [The removal of an entry had conflicts over empty hidden fields, and over visible ones](removal-conflicts-over-empty-hidden-fields.md)
- [A full node was never relieved while one of three was down](full-node-is-never-relieved-while-a-node-is-down.md)
- [A comparison waits for the WAL of an open transaction](source-comparison-waits-for-the-wal-of-an-open-transaction.md)
- [The source's delete cascades to a row that is just being committed](source-delete-cascades-to-a-row-that-is-being-committed.md)
- [The source deletes a filtered row for a removal that has been undone](source-deletes-a-filtered-row-for-a-removal-that-was-undone.md)
- [The source deletes a row that the database has taken off its parent](source-deletes-a-row-that-was-taken-off-its-parent.md)
- [An unchanged upsert overwrites a field that had its default, in a record that no import made](unchanged-upsert-overwrites-a-default-in-somebody-elses-record.md)
- [A new child was still stranded in any space that was older than the retention](no-home-is-supplied-in-an-old-space.md)
- [During an upgrade, an applied edit was reported as rejected](node-of-04-rejects-an-edit-that-was-given-a-home.md)
- [A restored SDK form took a colleague's equal entry for its own copy](restored-sdk-form-takes-a-colleagues-entry-for-its-copy.md)
- [A held edit was released onto another space's record of the same id](supplied-home-puts-a-held-edit-on-a-namesake.md)
- [A write after a rejected one had a needless conflict, in a field that others could not see](write-after-a-rejected-one-conflicts-in-a-hidden-field.md)
- [The source refuses a child's row for a deleted record in another space](source-refuses-a-child-for-a-deleted-namesake-elsewhere.md)
- [The test of timer slack asked whichever thread it ran on](test-of-timer-slack-asks-one-thread.md)
- [A change to an array of objects from a formula is held for good](array-of-objects-from-a-formula-is-held-for-good.md)
- [The repeat of an entity's delete beats its undelete](repeated-delete-of-an-entity-beats-its-undelete.md)
- [The repeat of an entity's delete holds a scoped user's work](repeated-delete-of-an-entity-holds-a-scoped-users-work.md)
- [The repeat of an entity's delete stops a revert](repeated-delete-of-an-entity-stops-a-revert.md)
- [A restore deletes a kept job on which a colleague has worked](restore-deletes-a-kept-job-on-which-a-colleague-has-worked.md)
- [A retry after a restore merges a text into stale words](retry-after-a-restore-merges-a-text-into-stale-words.md)
- [A formula's start is never found if the changes to its input have merged](start-is-never-found-if-its-inputs-changes-have-merged.md)
- [A late release of an empty space ended a later quarantine](a-late-release-of-an-empty-space-ends-a-quarantine.md)
- [A release that had a quarantine's key was confirmed and dropped](a-release-with-a-quarantines-key-is-dropped.md)
- [A cut and paste lost a hidden price if its author was promoted before she synced](cut-and-paste-before-a-promotion-loses-a-price.md)
- [A cut-off by a child's new parent ended when that parent's move expired](cut-off-ends-when-its-move-expires.md)
- [Colleagues were refused a file whose edit was held across the upgrade](duplicate-file-that-was-held-across-the-upgrade.md)
- [A record's new space misjudged who had held it](new-space-misjudges-who-has-held-a-record.md)
- [After an unsafe recovery, a device heard `applied` for an edit that had been rejected](rejected-edit-is-answered-applied-after-a-torn-restore.md)
- [The retry of a held edit was rejected as `parted`, although the edit had been applied](retry-of-a-released-edit-is-rejected-as-parted.md)
- [After a restore, a child of a job whose move has yet to return is rejected](child-of-a-job-whose-move-is-lost-is-rejected.md)
- [Long days of a utility's work end with edits that a restore has held](long-days-end-with-held-edits.md)
- [The source deletes a row that a filter hides because of another row](source-deletes-a-row-that-another-row-has-hidden.md)
- [A sum's column that is swapped for a copy sets the field's additions aside](swapped-sum-column-sets-aside-additions.md)
- [An upsert drops some changes to the cell of a field that has a formula](upsert-drops-cells-of-a-formulas-field.md)
- [A kept reference fetched its file through a record that moved](kept-reference-fetches-its-file-through-a-move.md)
- [The child of a rejected job followed another job with the same id](child-of-a-rejected-job-follows-its-namesake.md)
- [A connected device stays at a cluster that has been replaced](connected-device-stays-at-a-superseded-cluster.md)
- [The Expo example dropped its stored draft once the record had gone](expo-example-drops-its-draft.md)
- [A form brought back a removed item after a rejected save of the same list](form-brings-back-an-item-after-a-rejected-save-of-its-list.md)
- [A restored SDK form wrote to an entry that it had copied, once the copy had changed](restored-sdk-form-misses-a-copy-that-has-changed.md)
- [A word that had been cut came back after a restore](cut-word-comes-back-after-a-restore.md)
- [An amendment left a reference to a computed row of another space naming nothing](reference-to-a-computed-row-of-another-space.md)
- [A refused edit took effect once the child that broke the rule had gone](refused-edit-passes-once-its-child-has-gone.md)
- [A removal took the wrong member if a wrong lens needed the whole array](removal-takes-the-wrong-member-if-a-lens-needs-the-whole-array.md)
- [A restore added to a kept figure what its typist had already counted](restore-adds-what-a-kept-figure-already-had.md)
- [A restore changed the total that was kept against a clearing](restore-changes-the-total-that-was-kept-against-a-clearing.md)
- [A crowd's ordinary edits made its leader read whole records](crowds-edits-read-whole-records.md)
- [The fault suite blamed a space for supplying a record's home](fault-suite-refuses-a-supplied-home.md)
- [A restore or a recovery brought an erased job's values back in its former space](erased-job-comes-back-in-its-former-space.md)
- [A file was collected because the census had missed a first download](census-misses-a-first-download.md)
- [A crew could change a job that it had once had in another space](crew-may-change-what-it-had-in-another-space.md)
- [A download from a nearly full disk was never noted, so its user's work was refused](download-on-a-full-disk-is-never-noted.md)
- [After a restore, a newcomer's changed app can fetch the files of her crew's former jobs](newcomer-claims-a-cursor-of-a-lost-history.md)
- [The source inserts a deleted child row again when its parent comes back](source-inserts-a-deleted-child-with-its-parent.md)
- [Work on a hidden record never reaches its row if the database shows it again](source-misses-a-record-that-its-own-edit-shows.md)
- [A conflict whose winner had been kept opened again after a restore](conflict-whose-winner-was-kept-opens-again.md)
- [An HTTP edit that is sent again under a new number gives its items other ids](edit-resent-under-a-new-number-gives-its-items-other-ids.md)
- [A keep of a deleted job was refused after a restore if its field had a lens](keep-of-a-deleted-job-is-refused-if-its-field-has-a-lens.md)
- [A job or an item that had been kept was gone after a restore](keep-of-hidden-work-never-finds-its-conflict.md)
- [A hold or a restore changed the start of a sum or a text that followed a formula](late-first-writer-loses-her-formulas-start.md)
- [A released row undoes a later write of the field that it was](released-row-undoes-a-later-write-of-its-field.md)
- [An array that was sent again with no base got its removed item back, and nobody was told](resent-array-with-no-base-gets-its-item-back.md)
- [A delete that was sent again before an earlier undelete was rejected](resent-delete-is-rejected-before-an-undelete.md)
- [A restore changes the rows of a field that became child rows](restore-changes-the-rows-of-a-field-that-became-child-rows.md)
- [A revert misses a handover by a device whose clock is ahead](revert-misses-a-handover-by-a-device-whose-clock-is-ahead.md)
- [All of the source's changes wait while one shard is down](source-stops-for-all-while-one-shard-is-down.md)
- [An edit is not retried if its refusal is heard after access has returned](edit-is-not-retried-if-its-refusal-is-heard-after-access-returns.md)
- [A released increment was added to a colleague's later recount](released-increment-is-added-to-a-later-recount.md)
- [The Go client cached a photo that was erased while it was downloading](file-that-is-erased-during-its-download-is-cached.md)
- [A form's new child shows in the space that its job has left](forms-child-shows-without-its-moved-job.md)
- [A Go app that put an entry back destroyed a newer version's values, and dropped changes to its lists](go-entry-that-is-put-back-is-written-whole.md)
- [Kotlin dropped the nulls of an entry that was put back or moved](kotlin-entry-that-is-put-back-keeps-a-cleared-value.md)
- [During a catch-up, a live query can list a record that has gone](live-query-lists-a-record-that-has-gone.md)
- [A moved job shows in neither space while its new one is quarantined](moved-job-shows-nowhere-while-its-new-space-is-quarantined.md)
- [A paste wiped work that had reached an entry while it was cut](paste-wipes-work-that-reached-a-cut-entry.md)
- [An SDK form deleted a nested entry that its values kept](sdk-form-deletes-a-check-that-it-has-moved.md)
- [A second copy of another record's entry wrote over the first](second-copy-of-an-entry-overwrites-the-first.md)
- [Kotlin's and Swift's `create` leave out a null if the device has not heard of the record](typed-create-of-an-unheard-id-keeps-a-null.md)
- [An item that a device wrote with no copy outlasted its own next write](item-of-an-edit-with-no-copy-outlasts-its-authors-next.md)
- [A paused node brought back older rules, repeated a move and revoked a new token](a-paused-node-repeats-a-command.md)
- [A tablet that left a space kept no stub of its last edit, or that of an earlier one](leaving-keeps-the-stub-of-the-wrong-edit.md)
- [A restore lost the edits of a user who had changed crew, and nobody was told](restore-loses-the-edits-of-a-user-who-changed-crew.md)
- [A second restore lost the edits of a tablet that the first had denied its part](second-restore-loses-the-edits-of-a-denied-part.md)
- [`cluster abandon` loses the photo of a job that had just moved twice](abandon-loses-the-photo-of-a-job-that-moved-twice.md)
- [After a restore, an edit is listed as `reapplied` although its job lacks it](list-shows-a-mark-that-a-restore-has-outdated.md)
- [After a restore, a program's new edit to a moved job is "applied" and has no effect](new-edit-under-a-lost-number-counts-as-a-repeat.md)
- [A restore loses a program's edit to a moved job, and the program gets no gap](program-gets-no-gap-for-a-lost-late-edit.md)
- [After a restore, `space reapply` says "applied" and applies nothing](reapply-trusts-a-mark-that-a-restore-has-outdated.md)
- [A receipt of 0.4 on a moved job answers a program's new edit](receipt-of-04-answers-a-new-edit.md)
- [An erased job's values came back if only a former space had kept its erasure](erased-job-comes-back-if-only-a-former-space-keeps-its-erasure.md)
- [An app of release 0.2 cannot retry an edit that is too much work](app-of-02-cannot-retry-a-heavy-edit.md)
- [An entry that release 0.1 queued goes first, if 0.2 did the upgrade](entry-that-01-queued-goes-first.md)
- [The file of an entry that expired under release 0.2 outlives its erasure](file-of-an-entry-that-expired-under-02.md)
- [A file whose reference the SDK of 0.4 copied to another space never arrives](file-that-the-sdk-of-04-copied-never-arrives.md)
- [`first()` was thought to take the wrong child once the retention has passed](first-child-after-the-retention.md)
- [After a restore, a formula that is published again briefly takes the wrong child](formula-that-is-published-again-takes-the-wrong-child.md)
- [A hidden text that has a formula merges with no conflict after a refused write](hidden-formulas-text-merges-with-no-conflict.md)
- [A record's history does not name the admin who applied an edit again](history-omits-the-admin-who-applied-an-edit.md)
- [A hold changes how often a word stands in a merged text](hold-changes-how-often-a-word-stands.md)
- [A keep of a merged text is rejected if its writers return in another order](keep-of-a-text-is-rejected-if-its-writers-return-in-another-order.md)
- [A device shows a later edit without an earlier one, while a job moves](later-edit-shows-without-an-earlier-one.md)
- [A launch takes longer with a larger encrypted store](launch-grows-with-an-encrypted-store.md)
- [One lost value of an item opens two conflicts](one-lost-value-opens-two-conflicts.md)
- [An orphan that is older than an `embed` has no conflict](orphan-that-is-older-than-an-embed.md)
- [A restored form lists a needless edit, and a retry of such an edit has a needless conflict](restored-form-lists-a-needless-edit.md)
- [A rule cannot read the parent of a child's row](rule-cannot-read-the-parent-of-a-child-row.md)
- [A very small cluster dips below half of its capacity in a sudden overload](small-cluster-dips-in-a-sudden-overload.md)
- [The PostgreSQL source has needless conflicts with a device after a restore](source-conflicts-with-a-device-after-a-restore.md)
- [A sum that release 0.3 left wrong stays wrong](sum-that-03-left-wrong.md)
- [Two counts that release 0.1 queued add up with no conflict](two-counts-that-01-queued-add-up.md)
- [After a restore, a webhook that release 0.3 began sends edits from before `--from-now`](webhook-that-03-began-sends-earlier-edits.md)
- [A write after a refused one has a needless conflict in a merged list](write-after-a-refused-one-conflicts-in-a-merged-list.md)
- [A file that was copied into a moved job was judged as if its writer had no claims](copy-in-a-moved-job-is-judged-with-no-claims.md)
- [Each edit waited a second for a lease that a leader of 0.4 could not give](edits-wait-for-a-lease-beside-a-leader-of-04.md)
- [A Go form that outlasts an amendment lists a needless edit](go-device-lists-a-needless-edit.md)
- [Failures of the project's checks that have only a replay](sightings-that-have-only-a-replay.md)
- [After a gap, a program's new edit is dropped if it equals the old one with its number](new-edit-after-a-gap-equals-an-old-one.md)
- [After a gap, a program's new edit to a moved job is rejected as overtaken](new-edit-after-a-gap-is-rejected-as-overtaken.md)
- [After a restore, a program's retry gets a gap and counts twice](retry-gets-a-gap-and-counts-twice.md)
- [The source swells the shadows of a table with many zeros](source-swells-the-shadows-of-a-wide-table.md)
- [A late write's outdated start undid a value that was typed over a newer one](late-start-undoes-a-value-that-was-typed-over-a-newer-one.md)
- [A restore adds a counted increment to a recount that was kept](restore-adds-a-counted-increment-to-a-recount-that-was-kept.md)
- [A cut and paste under a node of release 0.3 loses a photo untold](cut-and-paste-under-a-node-of-03.md)
- [Live edits wait for seconds beside backlogs on a full node](live-edits-wait-beside-backlogs.md)
- [A table that becomes unsafe to publish fails its updates while no source runs](table-that-becomes-unsafe-fails-its-updates.md)
- [A writer that went on from its own copy of an entry changed a colleague's copy](form-goes-on-in-a-colleagues-copy-of-an-entry.md)
- [Two Go apps that added a removed entry again each took its old sum away](go-takes-a-removed-entrys-sum-away-twice.md)
- [The check of ordinary use fails on its first seed](ordinary-use-fails-on-its-first-seed.md)
- [An older SDK app's paste made a needless copy, which lacked a newer version's values](sdk-paste-leaves-hidden-values-behind.md)
- [The test of full disks expected a current copy to go while another was behind](test-of-full-disks-expects-a-current-copy-to-go.md)
- [The source listed a child as deleted if its parent had just been restored](source-lists-a-child-whose-parent-has-just-been-restored.md)
- [After a restore, the source listed the delete of a child that had returned hidden](source-lists-the-delete-of-a-child-that-returned-hidden.md)
- [An amendment opened a conflict over figures that release 0.4 had added up](amendment-opens-a-conflict-over-figures-that-04-had-added-up.md)
- [After a restore, a tablet counted unsent work for everybody who had ever signed out](a-stub-counts-as-unsent-work.md)
- [An edit that was made while a restore denied a part outlasted its user's access](an-edit-made-while-a-part-is-denied-outlasts-access.md)
- [An erasure did not reach a tablet whose part a restore had denied](an-erasure-waits-for-the-rules-on-a-denied-tablet.md)
- [The check of restores blamed the SDK's own create when a restore made it pending again](check-of-restores-blames-a-create-that-is-sent-again.md)
- [A Go device does not finish `Sync` in two minutes, in the check of restores](go-sync-outlasts-three-restores.md)
- [The notice of a typed total stays after the next total has closed its conflict](notice-of-a-total-stays-after-the-next-total.md)
- [A released edit can still start a sum from an outdated value](released-edit-starts-a-sum-from-an-outdated-quote.md)
- [Three faults in a program's retries after a torn restore](retries-of-programs-after-a-torn-restore.md)
- [In a rolling upgrade, work can outrun the lease that its node owes](work-outruns-an-owed-lease-in-a-rolling-upgrade.md)
- [A writer that went on from its own copy of an entry changed one that its version filters out](form-goes-on-in-a-filtered-copy-of-an-entry.md)
- [A row that is deleted twice while its record is hidden comes back](row-that-is-deleted-twice-while-hidden-comes-back.md)
- [Write-back undid a sum's fall to 0 in a column that had been swapped for its copy](source-undoes-a-fall-to-zero-in-a-swapped-column.md)
- [Crews have a few needless conflicts through an upgrade](crews-have-needless-conflicts-through-an-upgrade.md)
