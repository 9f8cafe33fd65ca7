# Once two compactions had not helped, Chromium was never asked for another

**How it showed.** By reading, while we looked for the reason why "edits that fill the quota are all sent, and more can then be saved" had once timed out on a busy machine.
**We do not know that this was the reason.** That run was from before [the rework of full devices](restore-stops-a-device-with-no-room.md). The test then ended in all of 112 runs of that code and 144 of the new, some on two crowded cores, with pauses, or with hasty polls.
We later slowed it down in 12 more runs, and none stalled or had a write refused after its sync. It makes 1,350 to 1,900 commits one after another, and its time is in proportion to theirs: 12 to 19 s as it is, 30 s with the page's processor six times slower, and 94 s at twenty times.
If each question about the usage takes a second, it takes a minute. Its limit is 120 s, so a machine that is only slow can reach that, but we cannot show that this happened. The test now prints how far it got if it fails.

**Cause.** After two [compactions](drained-quota-refuses-edits.md), the adapter asked for no more until a write had succeeded. If it took a third to make room, every write was refused until the next launch.

**Fix.** It asks again once 10 s have passed since the last.

**Test.** `js/client/test/storage/compaction.test.ts`, with a stand-in for the browser.

**Cost.** On a storage that is really full, one write in every 10 s takes about half a second to fail.

**Review.** The test fails with the fix undone. With a stand-in for the browser and a storage that stayed full, we made 1 or 20 writes every 100 ms for a minute, while the usage stood still, kept rising or could not be read.
Every write was refused in the end, and none hung. The longest took 0.4 s if the usage stood still, but 4 s if it kept rising, which is more than the cost above says. We did not try Chromium itself.
