# A webhook is not told of an amendment in a quiet space

**Who found it.** The model that fixed [the feed of edits](feed-of-edits-hid-an-amendment.md) listed it as left over. An independent test, by another model, wrote its script.

**How it showed.** A receiver was sent a depth of 30 m through a wrong lens, which was then amended. The space had no further edit, so the receiver's copy stayed wrong.

**The cause.** The news of an amendment rode on each space's next edit, and a quiet space has none. We found a second way to lose it while reading that code. If a sink was killed, its next edit could be a repeat, and a receiver ignores an id that it has had.

**The fix** is in `internal/shard/reads/events.go`. The news is an event of its own, which comes before the space's next edit. It is an `edit` with no author and no ops, whose id is made from the cursor and the revision. The PostgreSQL source reads the same feed, and so now compares a quiet space too. A cursor of release 0.3 names no revision, so that of its log's entry stands in.
A space's own feed had the same gap. Its lines have no ids, so its next edit still carries the news, and it sends a line of its own only if there is none.

| Option | Outcome, by reasoning |
|---|---|
| A `gap` | `--once` would exit with 1, although no edit was missed |
| A new type of event | A receiver that was written for release 0.4 would ignore it. It already reads `stale` |
| An entry in every log, as for [replaced entities](a-quiet-space-rejects-a-new-write-to-a-split-entity.md) | A rollback and an erasure have no sweep, and every device would be sent that entry |
| **An `edit` that the feed makes up** | It stores nothing |

A sink with `--from-now` would have dropped it, since its cursor is not beyond the start. The sink now goes by the event's time.

**The tests** are in `internal/ops/webhook/amended_test.go`, and "a reader of changes is told to read again although no edit follows" in `lab/bugs/saves-across-an-amendment.test.js`. The former replaces a test that wanted the news on the next edit.

**The cost.** After each amendment, rollback or erasure of a field, a receiver gets one event for every space at once, and is asked to read them all again. Two events can have one position. A leader of release 0.4 still says nothing.

**Review.** A model ran sinks of 0.3, 0.4 and 0.5 against a node of 0.5, with and without `--from-now`, across an amendment, an upgrade and two restores. Each got the news once, and a space's own feed gave one line.
The exception is a sink of 0.4 with `--from-now`, which leaves out the news of a space that has had no edit since it began. Nodes of 0.4 never sent any. The promise check's exemption for that line let it repeat with alternating cursors, and let `stale` be empty. It now allows one line for each revision.
