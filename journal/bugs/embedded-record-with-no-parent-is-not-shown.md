# After an embed, a late record with no parent was in no list, and nobody was told

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** An old app made a reading with no job, offline. The new version did not show it, and there was no conflict or rejection. The old version still showed it.

**Cause.** The new version shows readings only as the items of a job.

**Fix.** The create is applied, and has a conflict with itself that names the empty field. Its author and the office both list that, and it closes when the reading gets a job.

The new version still cannot show the reading, since its shape has no place for one. A made-up parent would be a job that nobody created. A rejection would take the reading from the old apps too, along with the rest of its edit and with every later edit to it, including the one that names its job.

A reading that names a job which does not exist is still only listed under `untranslated`, since that job may be yet to arrive.

**Test.** [children-without-their-parents.test.js](../../lab/bugs/children-without-their-parents.test.js).

**Cost.** An old app has one conflict for each such record, whose two sides are equal. Such a create takes the full steps on the leader.
