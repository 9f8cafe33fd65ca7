# After a restore, old edits were reported as lost

**How it showed.** A restore that lost nothing set aside every edit older than the retention. Retrying them put old values over
newer ones.

**Cause.** A launch that the server has forgotten has no mark in a download, and the device took that to mean that its edits were
gone.

**Fix.** The download says how far the device's forgotten launches reach, by position and by time. An edit within both is not
lost. The Go client keeps no applied edits.

**Test.** "if a restored cluster had forgotten its launch…" in `js/client/test/consistency.test.ts`.

**Cost.** Protocol: optional fields at the end of a Snapshot.

**Review.** If the reach of forgotten launches is ignored, the test finds the edit set aside.
