# A late backlog never got its verdicts on a link that drops silently

**Found by** an independent test of the core.

**How it showed.** A tablet had 600 edits, half of them to a job that had moved. Its connections lasted four round trips, and ended with no FIN. All were applied within 20 s, but after 107 connections 300 were still pending.

**Cause.** To find the verdicts of late edits again takes longer than such a connection lasts. A node keeps them for the next connection, but did so only if it knew that the last had ended.

**Fix.** It also keeps them if the device has said that its connections are brief.

**Test.** `TestVerdictsOnLateEditsWaitForADeviceWhoseLinkDropsSilently` in [late_test.go](../../internal/edge/gateway/late_test.go).

**Cost.** Such a device can be told for up to a minute that an edit is still held, after an admin has released it.
