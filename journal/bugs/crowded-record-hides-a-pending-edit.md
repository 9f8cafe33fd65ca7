# A record that many devices have created hides a pending edit, and refuses a form

**How it showed.** In the review of [an earlier fix](restored-edit-shows-on-a-namesake-here.md), with a scripted server and no restore. Ana created a job with a natural key, changed it and gave it a photo. A colleague's create came first, then hers, and then 32 more.
Her pending change and photo left her screen. A form that she had opened on the job was refused, as if another record had taken its id. So was a transaction under `steady()`.

**Cause.** Those name the identity of her own create, which becomes an alias. A record keeps only its last 32.

**Fix.** In both clients, a record with 32 aliases may be the one that a device knew only from its own create. A device that has seen its record leave still keeps the edit off the next.

**Test.** The three tests that end "a job that many others have created too" in `js/client/test/restores.test.ts`, and `TestAPendingEditStaysOnARecordThatManyOthersHaveCreatedToo` in `client/restore_test.go`.

**Cost.** If a new record leaves, and 33 devices create its namesake, a form that was opened before the first was stored is accepted on the second. A pending edit can show there too, if its device has no note of the departure.

**Review.** In the SDK, a pending change and photo stayed on show after each of up to 70 later creates. Once the job had left, they never showed on its namesake, which up to 71 writers created. We found nothing.
