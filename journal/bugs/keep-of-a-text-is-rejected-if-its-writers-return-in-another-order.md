# A keep of a merged text is rejected if its writers return in another order

**Who found it.** The finder is not recorded. It was among the known issues of release 0.4, and a model wrote its script later.

**How it shows.** Three people replace one word of a merged text, and a loser keeps her side. After a restore they return in another order. Her acknowledged keep is rejected as `conflict_closed`, and the word that she had discarded is back. See [the script](../../lab/open/admitted/keep-of-a-merged-text-is-rejected-after-a-restore.mjs).

**The cause** of this story is not traced. [An earlier fix](kept-text-is-rejected-after-a-restore.md) lets a returning keep count only if its conflict has the same digest as before, and that does not cover it.

**Why it is open.** She is told, and can choose again. No further attempt is recorded.
