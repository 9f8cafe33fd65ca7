# A revert misses a handover by a device whose clock is ahead

**Found by** a model, from a reading of [the earlier fix](revert-misses-a-device-whose-clock-is-ahead.md). It is open.

**How it shows.** A tablet whose clock is 65 s ahead hands a job to the wrong person. The operator gives `revert` the time that the tablet showed. The command succeeds and leaves the handover. `lab/open/admitted/revert-misses-a-handover-by-a-device-whose-clock-is-ahead.mjs` shows it.

**Cause.** The server replaces the time of such a handover with its own, so that its author cannot prolong her tenure. The device's time is then kept nowhere.

**Why it is open.** We looked for a fix that needs no second time in the log. A replaced time equals that of its entry, but so can an honest one, and nothing bounds how far ahead the device was. A revert would have to list every earlier handover of that user as in doubt. An edit with two times changes the log and both clients.
