# An orphan that is older than an `embed` has no conflict

**Who found it.** The model that [gave later orphans their conflict](../known-bugs/removals.md), by reading.

**How it shows.** Ana files a reading with no patient. Readings are then embedded in their patients, so the new version has no place for hers, and no conflict says so. See [the script](../../lab/open/admitted/orphan-that-is-older-than-an-embed-is-hidden-untold.mjs).

**The cause.** [The orphan's conflict](embedded-record-with-no-parent-is-not-shown.md) is opened by an edit, and hers was decided before the `embed`.

**What was done.** Whoever publishes the `embed` is warned, `migrate check` and `untranslated` list the record, and older versions still show it.

**Why it is open.** It would take a sweep that opens those conflicts at the publication, which was not built.
