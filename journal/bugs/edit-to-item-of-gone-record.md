# An HTTP edit to an array's item is said to have no record, once its owner is deleted or erased

**How it showed.** A job with an extracted array of photos was deleted, and the office then sent a caption for one photo over HTTP. The verdict was `record_missing` and not `record_deleted`. No conflict had the caption, and `space reapply --restore` answered that the edit can never be applied. After an erasure the verdict was again `record_missing`, and the server kept the caption among the rejected edits. An invalid edit to a photo, from before the erasure, kept its values too.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/edit-to-item-of-gone-record.test.js`, which is expected to fail.

**Cost.** None.
