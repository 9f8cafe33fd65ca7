# A word that a retried edit adds is there once, if its device has added the same word beside it

**How it showed.** "Seal is worn" became "Seal is very worn" in an edit that was rejected, and then "Seal is very very worn" in one that was applied. Its author retried the first. The text had one "very", and there was no conflict.
So it has if an admin applies the edit again, or if it was [a held one that was only kept](held-word-repeated-after-a-move.md). Its other fields do arrive.

**Cause.** A retried edit merges as a colleague's would, and two people who add one word in one place mean one copy. Nothing said whether a later write had been made on top of the rejected edit, or after its verdict.

**Fix.** A text now remembers its last **stray**: a write that was on top of a pending edit, and whose base the record did not hold. A retry that comes after one is merged as before, but it is a conflict wherever that merge has to guess.
That is where both add words in one place, or cut the same copy of a word that repeats. The lost side is the other guess, with all the words and the retry's first, so to keep it gives "Seal is very very worn".
This also tells of words in the wrong order, as "badly very" for "very badly". Somebody who types a missing word again after the verdict leaves no stray, and a retry then keeps one copy with no conflict.

**Test.** `internal/shard/space/retried_test.go`, the stories "a rejected change to a text that is retried after others on top of it" in `spec/vectors/lenses/contests.yaml`, and `RetriedWordsHistory`, which Go, TypeScript and the reference play.

**Cost.** A text keeps one more share. The SDK's core passes 130,000 bytes. A backlog that races with a colleague leaves a stray too, so a retry that then adds words in the same place as somebody else is a conflict, which names that backlog's author. So is any retry after a stray in a
version that converts the text, or after more than about 64 KiB that it has not paid for. The two sides are then the retry's base and value, as they are for a cut. Nodes and devices must upgrade together.

**Review.** We played 6,400 new backlogs over a sentence in which words repeat, retried by their author or by an admin. About a fifth of those that edit within the text were conflicts, and the merge had guessed wrongly in half of these. Every retry of an appended word after more had been appended was a conflict, and rightly, since the order was wrong.
But some words [came back in the wrong order in silence](retried-word-beside-a-later-one.md), which is now fixed [but for one case](retried-word-is-passed.md).
