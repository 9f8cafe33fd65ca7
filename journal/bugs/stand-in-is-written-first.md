# A write over a stand-in cut a text in another way, if another edit was pending

**How it showed.** `TestLaws` failed in two of about 18,000 random histories, and so would have failed CI now and then. In the first, a set was untranslated, and its lenses led on to a text that is split. A write to the set gave that text the same value with a pending edit as with none, but other parts.

**Cause.** A write on top of a pending edit keeps its base. Its slot was untranslated, so it could not merge, and the fold wrote first the base and then the value. The base was only a stand-in. To write it changed the text, which was then recut to agree with the earlier parts, and the value kept that cut.

**Fix.** If the author saw the stand-in, and nothing else is contested, the fold writes the value alone. [Sums](write-on-top-of-an-untranslated-sum.md) now do it in the same way.

**Test.** The story "a write on top of a pending edit is cut as any other is" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Nodes and devices must upgrade together.

**Review.** A second reader wrote twice over an untranslated text, with a pending edit and without, and with the first write rejected, and ran the laws on over 7,000 new histories. Nothing broke.
