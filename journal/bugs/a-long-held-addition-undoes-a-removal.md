# An addition that is held beyond the retention undoes a later removal

**Who found it.** A model, by reading. A test on a real node then showed it.

**How it showed.** A rule held Ana's addition of a tag. Bo added the same tag, and removed it. The retention passed, the rule was mended, and the tag came back with no conflict.

**The cause.** A late op gives way to a later removal, which is remembered only in the record's history. [Held edits no longer expire](a-held-edit-expires-untold.md), but that history did.

**The fix.** The sweep spares the history of each record that is named by an edit which was held before its horizon. It expires with the first sweep after the release.

| Option | Outcome, by reasoning |
|---|---|
| Doubt every addition that is released after the history has expired | Nearly all of those conflicts would be needless |
| Hold back the whole space's horizon | One held edit would keep every history |
| **Spare only the records that it names** | The edit is decided as it would have been at once |

**The test** is `TestAnAdditionThatIsHeldBeyondTheRetentionUndoesNoLaterRemoval` in `internal/edge/api`. Our first try passed without the fix, since a program's write with no base replaces the set as one value.

**The cost.** Such a record's former values outlive the retention until the rule is mended. An erasure still takes them, and the bounds on a history's size still hold.
