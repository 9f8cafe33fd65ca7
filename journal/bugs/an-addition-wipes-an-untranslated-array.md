# One addition wipes an array that could not be translated

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** One member, "n/a", made a whole array read as null in version 2. Somebody added a member there, and all the others were gone with no conflict. A write to one of two figures likewise wiped the text from which the other could not be read.

**Cause.** The writer's cursor had reached the old value, so it counted as seen, although she was shown only a stand-in.

**Fix.** [One check after every write](../one-check-after-every-write.md) reports the source of an untranslated array, map or neighbouring field, unless the lens has kept it. To type one value over one untranslated value is still no conflict, since that is how an app mends it. To merge the addition into the older form was rejected: its author would go on reading null, and never see what she had added.

**Test.** [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml), fourth group.

**Cost.** An app that mends an untranslated array gets a conflict. Writes to arrays behind a lens that can fail, and to the outputs of a `convert` or a pattern with several, no longer take the leader's shortcut.

**The fleet's judge** took every value that a cursor had reached as seen, and so refused these conflicts in runs under faults. It now allows one only if the lost side, read through the lenses, leaves the winner's version with an untranslated value besides the one that she typed. [Its test](../../lab/judge/untranslated_test.go) plants the same conflict over a value that does translate. It also allows the doubts about [a wrong view](../correcting-a-misled-write.md), in amended fields alone.
