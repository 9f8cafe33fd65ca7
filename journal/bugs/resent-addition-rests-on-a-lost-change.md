# An addition that is sent again does nothing if a second restore loses the change that brought its item

**How it showed.** In the promise check's runs of restores, with seeds 9012 and 9014. An addition to an array had been sent again and acknowledged, and every device showed the array without its item. The log has it with a value that equals its base.
The item came only when the same device sent a later change to it again. An app that dismisses that change loses the addition too.

**Cause.** `lessBrought` takes the item out of the addition if a conflict proves that the device's own change has brought it along. It allows for a restore only if the device has already heard of it.
Here the edit was still pending when a second restore lost that change, and nothing puts the item back into it.

**Fix.** None yet. The edit should add its item wherever the record lacks it, or be worked out again after a restore.

**Test.** `lab/bugs/resent-addition-rests-on-a-later-edit.test.js` is expected to fail.

**Cost.** None.
