# A quiet space rejects a new write to an entity that an amendment has split

**Who found it.** A model that reviewed [the fix that caused it](an-offline-write-stays-on-a-replaced-entity.md). Release 0.4 did not have it.

**How it showed.** A wrong lens counted Hull as Leeds, and was amended. Ana then synced, and named the manager of Leeds. Her edit was rejected as `record_missing`, as if she had made it before the amendment.

**The cause.** An op says only how far its author had read, and the log's entry there says which catalog she must have had. An amendment logs nothing. So in a quiet space a new write looked like an old one, and so did any write whose entry had been trimmed.

**The fix.** The sweep that follows an amendment logs an empty entry, if that amendment bears on a reference to entities and the space has had no entry since. `migrate amend` waits for the sweep, so whoever syncs after it has returned has read that entry. A space that release 0.4 swept gets it after the upgrade. When a log loses its first entry after the last amendment, a row keeps its position.

| Option | Outcome, by reasoning |
|---|---|
| Have each op say its revision | It is exact, but the SDKs of 0.2 to 0.4 would still be rejected, and a leader of 0.4 refuses an op with an unknown field |
| Compare the edit's time with the amendment's | A clock that is ahead would bring back the silent bug |
| Apply the write if the entity has kept some records | It may have been meant for those that left |
| **An empty entry** | Every release reads it, so it needs no gate |

**The tests** are "a quiet space tells a write to a split entity from an older one" in `lab/bugs/amendments.test.js`, and `TestATrimmedLogStillTellsWhoHadAnAmendment` in `internal/shard/decide`.

**The cost.** Such an amendment takes one position in each quiet space. From an amendment until its first entry is trimmed, trimming unpacks each entry that it drops. Neither was timed. A write is still rejected if it is made while the sweep has yet to reach its space, which errs on the safe side.

**Review.** A model played the SDKs of 0.3 to 0.5, connected, offline and returning, also in spaces that 0.4 had swept and across restores. Every older write was rejected, and every newer one applied, except those of [a connected device with a scope](a-scoped-device-never-reaches-an-amendments-entry.md). The SDK of 0.2 was not played.
