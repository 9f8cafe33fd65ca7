# After a restore, a refused edit made the source repeat a device's work

**Found by** an independent test of clients and connectors, by a model.

**How it showed.** A rule refused the office's returning edit. Later a technician's words stood twice, or her addition counted twice.

**The cause.** The source gave up the deferred parts and sent the row's net change, which includes what was written back.

**The fix.** A part is never given up while its row exists. If it is refused, it takes over what the row has since made of its fields, so mending the row still helps. One that is set aside goes again without its former place.

**The test** is `TestEditsThatARuleRefusesAfterARestoreCountOnce`.

**The cost.** A part that is refused for a field which merges as a text, a set or a list waits until the rule is mended.
