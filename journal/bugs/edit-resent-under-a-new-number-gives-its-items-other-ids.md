# An HTTP edit that is sent again under a new number gives its items other ids

**Found by** a model, from a reading of [the fix to resent edits](resent-http-edit-is-worked-out-afresh.md). It is open.

**How it shows.** A program adds a visit with no id, and Bo notes something on it. After a restore the program is rejected as `record_missing`, and sends its edit later under a new number. Bo's note never finds its visit. `lab/open/admitted/edit-resent-under-a-new-number-gives-its-items-other-ids.mjs` shows it.

**Cause.** The ids come from the writer, the edit's number and the epoch. `former` gives only the epoch and the position.

**Why it is open.** Ids could come from the position in place of the number. But an edit's ops are made before its position is final, and the edits that release 0.4 has acknowledged would then come back with other ids even under their own numbers. The first number would have to be part of `former`.
