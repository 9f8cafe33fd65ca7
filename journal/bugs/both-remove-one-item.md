# If two people remove the same item, the rest of the second one's edit is rejected

**How it showed.** Ana and Bo both removed the tag "urgent" from a job, and Bo wrote notes in the same save. His edit arrived second, and was rejected as `record_deleted`, notes and all. Both got a conflict, and the edit was kept.

**Cause.** Any op but a restore on a deleted record rejected its edit, and each item of a list is a record.

**Fix.** A delete of an item that is deleted is dropped from its edit, as a new position for such an item is. The rest applies, with no conflict.

**Test.** "but an item can be, and the rest of the edit applies" in `spec/vectors/lenses/verdicts.yaml`.

**Cost.** A delete of a deleted item is applied, where it was rejected.

**Review.** A second reader had three devices of two versions remove the same items of a list, of a list shown as an array, and of a record that had moved. All applied, with no conflict.
