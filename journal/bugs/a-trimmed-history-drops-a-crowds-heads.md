# Shortening a crowd's histories made the leader derive its texts' heads again

**Found by** the work on [a hot crew that outgrew its leader's memory](hot-crew-outgrows-the-leaders-memory.md).

**How it showed.** Each 512 KB of a shortening dropped all of the space's heads, and the next push derived them from the whole tail. That was a sixth of the node's CPU in [the crowd's script](../../lab/open/limits/crowd-that-corrects-one-text-crawls.mjs), on a busy machine.

**Cause.** A trim was treated like an expiry, although it keeps every claim but those on items.

**Fix.** The marks and the heads of texts outlast a trim, unless the catalog has an amendment.

**Tests.** `TestABusyTextIsNotDerivedAgainAfterItsHistoryIsTrimmed` and `TestMarksThatOutlastATrimGiveTheResultsOfTheFullSteps`. For the second, the model of the full steps is now told what has expired, as the leader is.

**It does not cure the crowd.** After 100 s on a quiet machine, 158, 158 and 155 of its 400 devices were still waiting, against 166, 164 and 162. Each merge and conflict still repeats the whole text. The check of the conflicts' quota also reads the whole record, which was a twelfth of that profile.

**Cost.** None is known.
