# Of two conflicts with one winning value, only the last was listed

**How it showed.** In `fleet faults --moves` with seed 8406, as a breach of P12. A write cleared a street. It overwrote a colleague's text unseen, and also took away a word that she shared. Both devices told of both conflicts, but the record's history listed only the second, so her text was on neither side.
Reading the rule then showed a worse case. If one edit removed a colleague's word, and its next op wrote the same text again, the word was lost on the devices too: the one conflict had the same text on both sides.

**Cause.** The server's list and both clients let the later of two conflicts between the same edits replace the earlier if they [shared either side](second-write-hides-a-lost-word.md). Sharing the winning side was meant to show that
the loser's edit had [written the field twice](one-clash-listed-twice.md), but it shows no such thing. The list, unlike the clients, also replaced a conflict that had a context.

**Fix.** A conflict replaces an earlier one only if both have lost the same value, and neither has a context. A write that overwrites two cells of one edit in one slot now stores only its conflict with the last, so nobody has to guess that later. Go, TypeScript and section 7 of the specification agree.

**Test.** "a write that takes a colleague's word, and also overwrites her text, is listed with her text" in `js/client/test/arrays.test.ts`, and "an edit that takes a colleague's word, and then writes the same text again, is told with the word" in `js/client/test/races.test.ts`.
`TestAnEditThatWritesAFieldTwiceKeepsEachValueThatWasLost` in `client/queue_test.go` has the Go client's part.

**Cost.** Such writes are listed with two conflicts.

**Review.** The Go client's test fails with the old rule, and the SDK's two tests pass. We compared the server's list and both clients by reading, and found no way for a conflict to replace one that has lost another value.
The SDK compares a conflict with every earlier one of the same two edits, the server with the last and the Go client with the first. So if one edit collides three times, they may differ in whether they list a lost value twice. We played no new histories.
