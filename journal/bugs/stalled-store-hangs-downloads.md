# One stalled connection to S3 hung all of a device's downloads

**How it showed.** A connection between a node and the store went silent in the middle of a photo. After 90 s that download was still pending. So were
another with a timeout of 5 s, and one whose signal had aborted.

**Cause.** The node read the store with no deadline, and kept telling the device that it was working. The device looked at its timeout and its signal
only between steps, and downloads take turns.

**Fix.** The node gives up on any read of the store that takes 15 s, for devices, HTTP callers and backups alike. On the device, `get` fails once no
download has had any bytes for `timeoutMs`, and ends at once when its signal aborts.

**Test.** `TestADownloadFailsOnceTheStoreIsSilent` in `internal/edge/files/stall_test.go`, and "a download that the node holds up obeys its timeout
and its signal" in `js/client/test/files.test.ts`.

**Cost.** None.

**Review.** The node's test fails if it never gives up. The device's half was not examined.
