# Edits that a restore of release 0.1 had undone came back after the upgrade

**Found by** an independent test of upgrades and restores.

**How it showed.** An operator undid an overwrite and a delete with a restore in 0.1, and upgraded while the device was away. The device then had both applied again, with no conflict. Release 0.1 would have set them aside.

**Cause.** This release applies every edit that returns, unless it knows of an order to set it aside, and 0.1 recorded none. Its epochs had random names, so by reasoning `--set-aside` also missed an epoch of 0.1 that was lost whole.

**Fix.** An op of 0.1 that was applied in an epoch from which the cluster does not descend is set aside, if 0.1 ever restored the cluster or there is any order. The catalog's first epoch tells the former, so nothing new is stored, and clusters that 0.2 upgraded are mended too. The SDK's converter also no longer gives the present epoch to a kept edit that has yet to be checked against a restore. That last part is reasoned, and has no test.

**Test.** `lab/bugs/upgraded-after-a-restore.test.js`, which failed without the fix.

**Cost.** If 0.1 restored twice, and this release then restores a backup from between the two, the edits of the later epoch are set aside too. The app can send them again.
