# A Go form that removes an entry has a needless conflict over an old photo

**Found by** an independent test of the later fixes.

**How it showed.** Bo added a photo to a step. Later a Go app of version 1 got the job, and deleted the step with the entry's own map as its `Base`. That was a conflict, although the photo was older than the form.

**Cause.** By reading, the client remembers the map of the job but not that of an entry, so the form is [undated](restored-form-removes-an-unseen-photo.md).

**Fix.** We found no fix. [The known issues](../../docs/known-issues.md) list it.

**Test.** We found none.
