# A word that a held edit added is there once, although its author wrote it twice

**How it showed.** "Seal is worn" became "Seal is very worn" in an edit that was held, and then "Seal is very very worn". Once the rule had been mended, the text had one "very", and nobody was told. Of 500 random backlogs over six words that often repeat, 14 lost a copy and 8 had one too many, in silence. None did if the words were distinct.

**Cause.** The held edit is merged after its device's later ones, as if somebody else had made those. Two people who add one word in one place mean one copy, but one person who adds it twice means two. The marks of what later edits did also know a word only by its number and its neighbours.

**Fix.** The log has the device's later writes. When the leader proposes a held edit again, it applies those to the edit's base and to its value, and the held write becomes the change from the one result to the other. No word needs a name.
This replaces [the counting of copies](retyped-word-stays-twice.md). If the device writes the record after the leader has read the log, the edit waits for the next pass. And a held write no longer becomes one cell with a later write of its device, whose base the record may never have held.

We played 2,000 backlogs over four words that often repeat, half of them behind a lens, with a quarter of the later edits held too. With the marks alone, 864 ended with another text than the device last showed. Now none of 3,000 does.
[A record that has moved](held-word-repeated-after-a-move.md) still relies on the marks, and its edit is only kept if they leave a doubt.

**Test.** `internal/shard/space/overtaken_test.go`, whose flag `-backlogs` makes it longer, and "a word is repeated" in `TestAHeldEditUndoesNoLaterChangeOfItsDevice`.

**Cost.** The leader reads the record's later ops for each such write, and merges up to 64 MiB of text. The run of a held edit carries two texts for it, and a record has one more mark. In about 3% of those backlogs the held edit has a needless conflict with its own device.

**Review.** A second reader played 500 new backlogs, half of them behind a lens, in which a colleague also added a word before the rule was mended. Each ended with just the device's last words and the colleague's. Backlogs with a move [miscounted words](held-word-repeated-after-a-move.md), which is now fixed.
