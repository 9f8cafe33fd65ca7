# Two cuts of a long text froze the space

**Found by** an independent test at the documented limits.

**How it showed.** Offline, Ana cut half of a log of 6,000 lines, and Bo a third. Once Bo's edit arrived, no edit to the space got a verdict for a minute.

**Cause.** For each copy of each word that both had cut, the leader cut the whole text into words again. Several other loops searched a whole text, or all claims, once for each word or member.

**Fix.** A text is indexed once for each op that asks about many of its words, each word is handled once, and claims are grouped by their piece. The search for words that a colleague has moved is bounded, and beyond that the whole text is merged.

**Test.** [long_values_test.go](../../internal/shard/decide/long_values_test.go) plays twelve pairs of sweeping changes on a text, a set and two kinds of array, and counts how often each statement runs. It does not count the bytes that package `strings` searches, and has no late ops.

**Cost.** None for short texts.
