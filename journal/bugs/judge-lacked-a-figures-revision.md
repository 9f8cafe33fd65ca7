# The judge of histories blamed a device for showing a pending figure rightly

**How it showed.** `TestShortRun` of the fault suite failed once, under P2, P6 and P10. A device read a sum as -4766.375, and the judge wanted 4113.875. The read matched the lenses from before an amendment.

**The cause.** A figure that was typed over a wrong lens stands as typed if its difference would take the sum below zero. The device knows at which revision each figure was typed, and keeps that beside the edit's body.
The history recorded only the body. So the judge took every figure for one that was typed before the amendment, and wanted it to stand. The device rightly showed the difference.

**A wrong guess.** The mention of P10 suggested a device that had not laid its pending edits again after the catalog changed.

**The fix.** The history records what the device keeps beside the body. The judge is stricter for it, since it also used to pass a device that let such a figure stand.

**The test** is `TestAPendingFigureIsJudgedByTheRevisionAtWhichItWasTyped`. Without the fix it fails under the same three promises. The failed run's history was not kept, so the cause is inferred from that match and from the two figures.
