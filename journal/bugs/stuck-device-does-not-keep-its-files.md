# A file was collected while a connected device could still name it

**Found by** reading the code, and then by its test.

**How it showed.** A device kept connecting for 200 days, and reported a pending edit from the first. A file that it could have named in that edit was deleted as unused.

**Cause.** Only a device that was silent or refused counted as absent.

**Fix.** So does one whose oldest pending edit is older than half the retention.

**Test.** `TestADeviceThatConnectsAndCannotSendKeepsTheFilesOfItsDay` in [collect_test.go](../../internal/edge/files/collect_test.go).

**Cost.** Unused files stay for as long as such a device is stuck.
