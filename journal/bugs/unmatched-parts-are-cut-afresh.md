# An old app corrects a serial number, and the plant moves into it

**How it showed.** A tag is split by the pattern `[A-Z]+-[0-9]+`. A new app entered the plant "K2", which that does not match, and the serial 17. An old app changed "K2-17" to "K2-18". The new app then read no plant, and the serial "K2-18". A late correction of the plant was a conflict.

**Cause.** A write of the whole [was cut like the record's parts](whole-write-recuts-parts.md) only if one of them held the separator.

**Fix.** It also is if the text does not match the pattern, and a part has been written. If the parts did match, the text goes to the `rest` as before.

**Test.** The stories "Parts that the pattern would not match outlast a write of the whole" in `spec/vectors/lenses/recut.yaml`, which Go, TypeScript and the reference all play.

**Cost.** To apply such a write runs the pattern once, and the record keeps the cells of its parts until a whole matches. As with a separator, that goes by the pattern at the write's place in the log, which an amendment does not change. Nodes and devices must upgrade together.

**Review.** Its stories fail without it, in Go and in the reference. We added three, on which Go, TypeScript and the reference agree: an empty whole, one with an emoji and a line break, and a race between two old apps. By reading, Go and TypeScript both run the pattern at most once for each lens, only on the written text, and within the budget of any pattern. We did not time that.
