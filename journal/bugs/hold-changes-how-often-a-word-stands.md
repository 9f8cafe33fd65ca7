# A hold changes how often a word stands in a merged text

**Who found it.** The finder is not recorded. It was among the known issues of release 0.4, and a model wrote its script later.

**How it shows.** In each of the 300 fixed stories of [the script](../../lab/open/admitted/hold-changes-how-often-a-word-stands-in-a-merged-text.mjs), three people change a text of few words offline. Each story is played twice, and once a rule holds some of its edits. When the script was written, 25 ended with different words, and two of those had no conflict.

**The cause** of those stories is not traced. A held edit is merged after later ones, and a word is known only by its number and its neighbours.

**What was tried.** [A held write now follows its own device's later writes](held-word-repeated.md), which mended the backlogs of one author.

**Why it is open.** No rule is known for several authors. The script demands the very words that come with no hold, which may be stricter than any merge can be.
