# A refused device did not tell operators of its pending edits

**How it showed.** The console's test once saw "Pending edits 0" for a minute, on a device with a revoked token and one edit. The test was then made to connect again, which was no cure.

**The causes.** A server that refuses a device reads only the frames directly behind its Hello. Both clients could fail to put their report there, and then did so on every later try.

1. They put it behind their Kept, where the server stops reading. A device has a Kept once it has pushed an edit that got no verdict, as it does on a refused connection. So only its first try after its first edit was heard, and none if that edit was made while a connection was being refused.
2. A brief connection leaves the report out, and a refusal did not end brevity. One connection that was lost before its answer silenced the device until it had a good token. The app's own `disconnect` counts as such a loss in the SDK.

We found the second by reading, and forced it. The test still failed after its fix, and the bytes that it sent showed the first. Either gives the console's symptom, and we cannot tell which it had.

**The fix.** The report goes before the Holdings and the Kept. The connection after a `needs_auth` is never brief, which costs a device on such a link one more try. SDKs that have shipped keep both faults.

**The tests** are in [the SDK](../../js/client/test/reports.test.ts) and [the Go client](../../client/session/session_test.go). The console's test no longer connects again.
