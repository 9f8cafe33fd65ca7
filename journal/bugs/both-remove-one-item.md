# If two people remove the same item, the rest of the second one's edit is rejected

**How it showed.** Ana and Bo both removed the tag "urgent" from a job, and Bo wrote notes in the same save. His edit arrived second, and was rejected as `record_deleted`, notes and all. Both got a conflict, and the edit was kept.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/both-remove-one-item.test.js`, which is expected to fail.

**Cost.** None.
