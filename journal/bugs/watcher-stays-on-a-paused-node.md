# A device that only watched stayed on a paused node for 29 s

**Found by** an independent test of the core.

**How it showed.** While one node was paused, devices that wrote went elsewhere within 2 s. One that only watched a busy space showed no change for up to 29 s.

**Cause.** A paused node looks like a quiet space. A device that awaits no answer asked only after 30 s of sending nothing.

**Fix.** A device that has another URL also asks once, 5 s after the last change that it got. In a space that was already quiet it still takes up to 30 s. Only traffic can tell the two apart, and more of that would keep the radio of an idle tablet awake.

**Test.** `TestADeviceAsksOnceWhenChangesStopComing` in [progress_test.go](../../client/session/progress_test.go), and one in the SDK's [connecting.test.ts](../../js/client/test/connecting.test.ts).

**Cost.** One Ping for each burst of changes. If changes come at random, that is at most about one in 14 s, by calculation.
