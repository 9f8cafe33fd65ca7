# An offline write stays on an entity that an amendment has replaced

**Who found it.** It was already an admitted limit, of which [an earlier page](amendment-strands-an-entitys-values.md) has the history.

**How it showed.** A wrong lens gave a site its key. Ana wrote a warning on her job's site while offline, and the lens was amended. Her write stayed on the former entity. `migrate review` lists it.

**The cause.** An entity's id is made from its key, which the amendment changes. An amendment is refused if somebody has written to such an entity, but that search cannot see a device's queue.

**The fix** is in `internal/shard/decide/former_entities.go`. A device's op on an entity is rejected as `record_missing` if a live record has left that entity through an amendment which the op may have missed. The log's entry at its cursor says which those are. The edit is kept, and its author can enter it on the right entity. A retry applies it as it is.

| Option | Outcome, by reasoning |
|---|---|
| Take the id through the former `down` and the present `up`, and write there | An amendment can split an entity or join several, so that is a guess. It also finds nothing if the former id is a fair key under the right lens, as " Leeds" is |
| Apply it with a conflict | The conflict would be on an entity that nothing refers to, and to keep either side would mend nothing |
| Read the referring records for every op on such a table | It would cost that for ever |
| **Read them once in a work, and only for an op whose cursor is from before the amendment** | It ends once a device has read any later edit |

**The test** is "an offline write to an entity that an amendment replaces is rejected" in `lab/bugs/amendments.test.js`.

**The cost.** Such a push translates the reference of each referring record in its space, twice. That was not timed. A catalog with no amendment pays nothing.
The whole edit is rejected, with its other ops. In a space with no edit since the amendment, a new write to an entity that has kept some records and lost others is rejected once, needlessly. An edit that has followed a moved record to another space is not checked.

**Review.** A model that had not written the fix tried it on real nodes, beside release 0.4. Retries, confirmed edits that return after a restore, and new records that refer to the entity all held. [A restore and a keep had needless rejections](a-restore-makes-an-amendment-new-again.md), which are mended. So is [that in a quiet space](a-quiet-space-rejects-a-new-write-to-a-split-entity.md). The time in a large space was not measured.
