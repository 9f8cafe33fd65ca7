# Through an enum, one of two racing writes vanished and nobody was told

**How it showed.** A job was `escalated`, which an old app reads as `working`. A new app made it `working` and an old app, unaware, made it `done`. If the old app synced second, there was no conflict. If the new app did, its later write had no effect.

**Cause.** The fold took a present value that equals the translated base to mean that the others had changed nothing, and a value that translates as its base does to mean that the author had not. Neither follows if the lens loses detail.

**Fix.** One field under two names has no parts, so a write to it is plain, as between two apps of one version. Where a lens has several fields or parts, the fold no longer puts a value back if that erases the author's change. A write that sets the whole of another slot now conflicts with an unseen value there, even one that looks like its base.

**Test.** The stories "one field through a lens that loses detail", "several fields through a lens that loses detail" and "a part through a lens that loses detail" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Two versions that write the same value to such a field now have a conflict, as two apps of one version do. Cells differ, so nodes and devices must switch together.

**Review.** The reference was changed to forget a write once it has been reported as mistaken for a base. The fault history that led to this was read again: the lost value had been reported to that device against the very write that replaced it, and the checker had wrongly asked for it once more against the next.
