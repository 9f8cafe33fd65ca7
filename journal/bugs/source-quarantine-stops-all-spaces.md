# One space in quarantine stopped the source for all

**Found by** a check, by a model, of what the project's own documents admitted.

**How it showed.** Another crew's cancellation waited until the space was released.

**The cause.** Any error failed the whole batch.

**The fix.** Edits to that space wait in their batch under their own numbers, since a 503 does not say that nothing was decided. Later changes there are held in the shadows. Other spaces go on, also through a restart or a comparison.

**The test** is `TestASpaceInQuarantineStopsNoOther`.

**The cost.** A shard that is down still stops all. So does a quarantine during the first copy, or while a restore's losses are sent again.
