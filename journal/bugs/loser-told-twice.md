# A loser was told again of the same loss while its version could not read the field

**How it showed.** Bo set a floor to 5, and an old app made it "roof", which no int can hold. Bo was told. Another old app then changed only the name, and Bo was told once more.

**Cause.** A merge never counted an untranslated slot as kept, even one that it had left just as it was.

**Fix.** For conflicts, a slot is kept if it is untranslated both before and after, with the same value. Whichever write made it so has answered for what it held. This fix was once undone, because Go and the reference then disagreed on one long chain. That had [another cause](crowded-needless-conflict.md).

**Test.** The story "a part that has lost to a value which its version cannot read" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play. The laws in `model/lens/intent_test.go` no longer excuse this.

**Cost.** None.

**Review.** With the new clause taken out of Go, the vector fails. The reference still agrees on the conflicts of long chains.
