# An offline edit stores the former id of a computed row

**Who found it.** The model that fixed [the stored ids](an-amendment-changes-the-ids-of-computed-rows.md) listed it as left over. Another showed it on a real node. Release 0.4 has it too.

**How it showed.** Offline, Ana filed a sample that named a row which a wrong lens had made. The amendment gave the row another id. Her edit was applied, her sample named nothing, and nobody was told.

**The cause.** The search before an amendment cannot see a device's queue.

**The fix** is in `internal/shard/decide/former_rows.go`. A device's edit is rejected as `record_missing`, and kept, if it adds a text that is the id of a row under a former lens and not under the present one. A retry applies it as it is. It needs no cursor, since such an id names nothing whenever it was typed.
We weighed rewriting the id. But nothing says which row is the same, and any text may hold such an id.

**The test** is "an offline edit that names a row whose id an amendment changes is rejected" in `lab/bugs/amendments.test.js`.

**The cost.** Once a catalog has an amendment, each written value is searched for the two bytes that mark such an id. That was not timed. The whole edit is rejected, with its other ops.

**What is left.** A row of another space is not looked for, and a program's edit is not checked. By reading, nor is a row found once a repair has rewritten its array.
