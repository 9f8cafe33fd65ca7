# A late photo of an expired job goes to a new job with its id

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** Ana added a photo offline. Its job was deleted and expired, and the id was used again. The new job got the photo, and she was not told.

**Cause.** By reasoning, the cursor of a create does not say which parent was meant.

**Fix.** An op is rejected as `record_missing` if it names a parent, or a destination for an item, that was created after its copy, and that copy is older than the space's floor of histories. The floor now rises before a record expires. Without the second condition, a photo that names a job which the office has yet to create would be rejected too. Our first fix also rejected the children of a job that an earlier launch of the same device had created, as an independent test showed.

**Test.** `lab/bugs/expired-parents.test.js`.

**Cost.** One row is read for each transaction that writes a child or takes the full steps. A device that has been away for longer than the retention, and names a parent that it has never seen, must retry that edit.
