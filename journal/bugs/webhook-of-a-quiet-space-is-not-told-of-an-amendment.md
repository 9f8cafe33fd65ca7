# A webhook is not told of an amendment in a quiet space

**Who found it.** The model that fixed the feed of edits listed it as left over. An independent test, by another model, wrote its script.

**How it showed.** A receiver was sent a depth of 30 m through a wrong lens, which was then amended. The space had no further edit, so the receiver's copy stayed wrong. The script is `lab/open/office/webhook-of-a-quiet-space-is-never-told-of-an-amendment.mjs`.

**The cause.** After an amendment, each space's next event has every collection in `stale`. A space with no edit sends no event. That follows from the fix's design, and the script passes if an edit is made. The feed is read in `internal/shard/reads/events.go`.

**It is open.** Release 0.4 did not mark even the next event. The fix ended that.

One design has not been tried. A feed that is outdated and at the end of a space's log would send an `edit` with no author and no ops, every collection in `stale`, and an id of its own. Unlike a `gap`, that would not make `--once` fail. The sink's `withoutPast` would have to let it through, and receivers would get two events at one position.
