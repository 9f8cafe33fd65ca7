# One `migrate publish` of several hundred versions timed out

**Found by** [a probe of long chains](publish-slows-down-on-a-long-chain.md).

**How it showed.** The command failed after 330 of 499 versions, and had to be run again.

**Cause.** It is one request, and the command waits 75 s for any answer.

**Fix.** After a timeout, its own or a proxy's, the command asks again for as long as the catalog has grown. To send the files in batches would publish the first ones although a later one is wrong.

**Test.** `TestAPublicationThatOutlastsItsRequestIsFinished` in `internal/edge/api/long_publish_test.go`, which failed without the fix.

**Cost.** Each request checks the remaining files again.
