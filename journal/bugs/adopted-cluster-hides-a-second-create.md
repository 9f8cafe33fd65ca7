# A pending create of a known record is hidden in a cluster that the app adopts

**How it showed.** In the review of [an earlier fix](restored-edit-shows-on-a-namesake-here.md), with real nodes and a store that an older release had written. Ana called `create` for a job that she already had, which changes it. The app then adopted another cluster.
After the download the job lacked that change, for as long as the edit was pending.

**Cause.** A device drops its ops' names when it adopts a cluster, except those of creates. This one named a record of the old cluster, and so the imported record was taken for a namesake.

**Fix.** Both clients mark every create as that of a new record when they adopt a cluster. It then changes whichever has its id, on the device as on the server.

**Test.** "a pending create of a record that the device had stays on show in a cluster that the app adopts" in `js/client/test/operations.test.ts`, and `TestAPendingCreateOfAKnownRecordStaysOnShowInAnAdoptedCluster` in `client/restore_test.go`.

**Cost.** Such a create gives its record an alias.

**Review.** In the Go client, we followed the create with a change and a photo, both for a known job and for a new one. All three stayed on show in the adopted cluster, and after a second adoption or a restore of that cluster. We found nothing.
