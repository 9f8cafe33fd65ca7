# A release that had a quarantine's key was confirmed and dropped

**Found by** an independent test of [the fix for a paused node](a-paused-node-undoes-a-release.md), by a model. No release has had it.

**How it showed.** A program sent the same `Shapeshift-Command` with a quarantine and then with its release. The answer was 200 with `"quarantined": false`, and the space stayed in quarantine. The `shapeshift` command never repeats a key.

**Cause.** The space remembered the key alone.

**Fix.** It remembers the key together with what was asked. A second quarantine with an earlier one's key still changes nothing, since it cannot be told from a late try.

**Test.** `TestAReleaseIsNotTakenForAQuarantineWithItsKey`.

**Review.** A second model gave 360 random quarantines and releases, with repeated keys, to three real nodes that it killed in turn. Half of the spaces began empty. Each new command was obeyed, and no repeat changed anything.
