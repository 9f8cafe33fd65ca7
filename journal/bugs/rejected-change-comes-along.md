# A rejected change took effect through the next write to its field

**How it showed.** Offline, an old app added a part to an array in an edit that was rejected, and then added another. Both parts were stored, and nobody was told. The second audit failed on it.
The same was true of any array, map or JSON with no rule, of the parts of a split address, of a text that merges, and of a new app's first writes to a list.

**Cause.** The second write held the whole value that its author saw. Only a sum or a set used its base to leave the rest out. For a text, the server even dropped the base.

**Fix.** If a write is on top of a pending edit, and the record's last cell does not hold its base, only its difference is made (section 8.9). A text merges as a sum does, so a shard no longer keeps each
writer's rejected numbers. A change to the very item that was rejected needs that item, so it brings it along as a conflict. A plain text or number has no pieces, and stands as written.
A held edit used to be dropped from any field that its device had written since. It now merges with such an array, map or text, and gives way only in the parts that the later write changed.
A list that no new app had written also took a rejected field from the base, when its first write raced with an old app's. It now takes only the ids.

**Test.** `TestNoWriteCarriesARejectedChangeOrLosesItsOwn` in `model/lens/rebase_test.go` plays 400 random backlogs on each of 21 kinds of field. `spec/vectors/lenses/rebasing.yaml` holds Go and TypeScript to the same answers.
`js/client/test/arrays.test.ts` has the case that first showed it.

**Cost.** Cells have a new rule number, 6. A device sends the base of an array or a map that it writes on top of a pending edit. A writer's row on a shard has lost two fields.

**Review.** The random test fails without the fix. The same edits over HTTP [still brought the change along](http-batch-carries-rejected-change.md), held edits [undid later ones](held-edit-undoes-what-was-put-back.md), and
the conflict [can name a bystander](carried-item-tells-a-bystander.md). After the first two were fixed, 249 random episodes on real devices and over HTTP, with 174 rejections, broke no promise.
