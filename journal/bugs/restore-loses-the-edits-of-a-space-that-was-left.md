# A restore lost the edits of a device that had left their space, and nobody was told

**Who found it.** The manual admitted it, and a model wrote the script that showed it.

**How it showed.** Ana's note was acknowledged after the backup, and her app then left the space. After the restore the note was gone, and nothing listed it.

**Cause.** To leave a space dropped its whole history, including the stub by which a device says that it has forgotten an edit.

**Fix.** Both clients keep a stub of the last applied edit to any space that they do not follow. After a restore that lacks it, the device and the server list it as `lost`, with its time.
The values are still gone. To keep them brings the edit back, as a trial showed. But `leave` promises to delete the space's data, and no erasure would reach a device that no longer follows it.

**Tests.** `TestADeviceThatHasLeftASpaceSaysThatARestoreHasLostItsEdit` in `internal/ops/backup`, and a story in `lab/bugs/returning-edits.test.js`.

**Cost.** One small row for each such space, with the id of one record.
