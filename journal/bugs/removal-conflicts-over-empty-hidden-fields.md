# The removal of an entry had conflicts over empty hidden fields, and over visible ones

**Who found it.** An independent test of the fix to cut and paste, by a model. No release has it.

**How it showed.** A technician removed entries from a list in 60 stories. She had 62 conflicts if the rules hid four fields, and 12 if her version lacked them. An empty text, an empty array and a default each counted. For a hidden value in a record below the entry, everybody who had written to that record lost.

**The cause.** [The fix](cut-and-paste-loses-a-value-that-the-rules-hide.md) counted any value but null, and took a whole record below as unseen.

**The fix.** It counts what `items.Hides` does, as for a version, and takes only those slots as unseen. The same stories now have the same losers either way.

**The test** is `TestTheRemovalOfAnEntryHasSeenAllButTheHiddenValuesThatItsCopyWouldLack`.

**Review.** A model read the fix and saw no fault. It did not play it.
