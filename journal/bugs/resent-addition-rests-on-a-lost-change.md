# An addition that is sent again does nothing if a second restore loses the change that brought its item

**How it showed.** In the promise check's runs of restores, with seeds 9012 and 9014. An addition to an array had been sent again and acknowledged, and every device showed the array without its item. The log has it with a value that equals its base.
The item came only when the same device sent a later change to it again. An app that dismisses that change loses the addition too.

**Cause.** `lessBrought` takes the item out of the addition if a conflict proves that the device's own change has brought it along. It allows for a restore only if the device has already heard of it.
Here the edit was still pending when a second restore lost that change, and nothing puts the item back into it.

**Fix.** The edit remembers which items have been left out of it. A restore makes it [wait for the download](retried-item-is-taken-for-an-equal-one.md), and it is then worked out again. So it is if it is rejected or lost, and made once more.

**Test.** "a retry that has left its item out adds it after all, if a restore loses the change" in `js/client/test/restores.test.ts`.

**Cost.** Such an edit, and those behind it, are not sent until the restored space has been downloaded.

**Review.** We tried two restores before a download, and a colleague's equal item in the restored space. The second [lost the item](lost-change-proves-an-item.md), which is fixed.
The test's first assertion looked at the push of the change, and now looks at that of the retry.
