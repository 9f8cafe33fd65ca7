# An undo had no effect if it put back only a part of one word, number or choice

**How it showed.** A size, "10x20x30", is split in three. Offline, Ana made it "41x51x61" and then "41x20x61", while Bo made the height 99. Bo was told that he had lost, and the record ended with his 99. The same befell seconds that become minutes and seconds, and a status that becomes two flags.

**Cause.** A backlog's writes were joined into one cell if they replaced one word twice, or any number or choice, on the guess that these have no parts.

**Fix.** Two changes to anything but a text or a collection are never joined. Two changes to a word are joined only if it is not the whole text, and the last has no character of the first.

**Test.** The stories "a backlog that takes back a part of one word, number or choice" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** Such a backlog over an unseen write keeps a small cell for each edit, until somebody writes the field who has seen them all.

**Review.** With changes to a number or a choice joined again, the stories fail. We did not take out the rule for words.
