# A revert that is repeated after a restore beats a colleague's returning edit

**Found by** an independent test of the operator's tools.

**How it showed.** A restore lost a revert and Ana's later title. The operator repeated the revert before she reconnected. The title from before the script then stood, and she had a conflict.

**Cause.** By reading, an op that returns gives way to any write since the restore.

**Fix.** She has a conflict, and another run of the revert gives her title back. To let a returning op beat a revert was weighed and not built: the script's own edits would then return too, if it ran on a device.

**Test.** `lab/bugs/revert-after-a-restore.test.js` checks both.

**Cost.** None.
