# An offline write stays on an entity that an amendment has replaced

**Who found it.** It was already an admitted limit, of which [an earlier page](amendment-strands-an-entitys-values.md) has the history.

**How it showed.** A wrong lens gave a site its key. Ana wrote a warning on her job's site while offline, and the lens was amended. Her write stayed on the former entity. `migrate review` lists it. The script is `lab/open/admitted/offline-note-stays-on-an-entity-that-an-amendment-replaced.mjs`.

**The cause.** An entity's id is made from its key, which the amendment changes, and references that pass through a lens are not indexed. No function was named, and no fix has tested that account.

**It is open.** One idea has been proposed, and not built. If an op's cursor is from before the amendment, its id would be taken through the former `down` and the present `up`.
