# A released row undoes a later write of the field that it was

**Found by** an independent test of the core, by a model. Release 0.4 has it too. It is open.

**How it shows.** A facility has become child rows. Ana's new current posting is held, and Bo's older app then sets the facility, which she has not seen. Once her edit is released, the facility is hers and two rows are current. He has a conflict. `lab/open/core/released-row-undoes-a-later-write-of-its-field.mjs` shows it, and a restore in which he returns first gives the same.

**Cause.** A later write of the field is made again over a late row only after a restore, and only if its author had seen the row.

**Why it is open.** To make it again here would give his value, but not the former posting, which his write dropped when it came first. Both need [writes to items to be replayed in turn](restore-changes-the-rows-of-a-field-that-became-child-rows.md).
