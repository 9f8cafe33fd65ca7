# A late photo of an expired job goes to a new job with its id

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** Ana added a photo offline. Its job was deleted and expired, and the id was used again. The new job got the photo, and she was not told.

**Cause.** By reasoning, the cursor of a create does not say which parent was meant.

**Fix.** There is none yet.

**Test.** It is in [children-without-their-parents.test.js](../../lab/bugs/children-without-their-parents.test.js), and is expected to fail.

**Cost.** None so far.
