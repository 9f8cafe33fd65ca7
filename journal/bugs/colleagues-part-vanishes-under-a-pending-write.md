# A colleague's part of an address left the screen until the device's edit had its verdict

**Found by** the second audit, which objected to about ten reads on devices in each run.

**How it showed.** Ana changed the street twice, and Bo's new city showed beside it. Her first edit was then rejected, and the old city came back until the second had its verdict.

**Cause.** A pending write of the whole showed as it was written whenever a part that it changes was no longer as in its base. We found that by reading, and a test confirmed it. Our own runs of the audit had no such read, so it is not proved to explain the earlier ones.

The reads of a text that we traced were right. A form had been saved while a newer text was on show, and the device showed that text with the form's change. The checker knew only the text as it was typed. Once, the audit also closed a device whose move was still under way, and called the resulting error a fault.

**Fix.** If both sides only put new pieces between the same separators, the device shows its own part with the others' parts. The audit now allows a split string no deviation at all. It records the text on show at each save, and accepts exactly that with the one change. Its devices wait for their moves before they finish.

**Test.** `TestAColleaguesPartStaysOnShowWhenAnEarlierWriteIsRejected` in [shown_test.go](../../model/resolve/shown_test.go), and [pending-merges.test.ts](../../js/client/test/pending-merges.test.ts).

**Cost.** The SDK's core grew to 118,206 bytes gzipped, so the bound in its test went from 118,000 to 120,000.
