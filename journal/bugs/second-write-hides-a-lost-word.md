# An edit that wrote a text twice hid the word that a colleague had lost

**How it showed.** In `fleet faults` with the long faults and seed 8454, as two breaches of P12. One op of an edit removed words that a colleague had added, and the next replaced the whole text.
Both devices told of one conflict, whose losing side was the text between the two ops. The colleague's words were on neither side.

**Cause.** The server stored both conflicts. But its list and both clients took the later of two between the same edits to say all, which holds only if they share a side. The list and the Go client had just [taken that rule from the SDK](one-clash-listed-twice.md).

**Fix.** The later takes the place of the earlier only if they have the same losing value. At first the same winning one was enough too, [which was a bug](same-winner-hides-a-lost-value.md).

**Test.** "an edit that takes a colleague's word, and then replaces the text, is told with the word" in `js/client/test/races.test.ts`, for the SDK and the server. `TestAnEditThatWritesAFieldTwiceKeepsEachValueThatWasLost` in `client/queue_test.go`.

**Cost.** Such an edit is listed with two conflicts.

**Review.** We sent random edits of two or three updates and creates of one text against a colleague's write, and compared both devices' conflicts with the server's. They always agreed, but [a word was hidden](same-winner-hides-a-lost-value.md) if two ops wrote the same text. Somebody else fixed that meanwhile. With their fix, 3,600 edits lost no word in silence. We did not try sets.
