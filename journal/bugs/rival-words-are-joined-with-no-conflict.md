# Two replacements of one word were joined, and nobody was told

**Found by** an independent test of the limits that the documents admitted.

**How it showed.** Ana and Bo both replaced the last word of "Valve is untested". It became "Valve is safe unsafe", with no conflict.

**Cause.** The merge keeps every added word, and reported only words that may have been moved or doubled.

**Fix.** The text still gets both words, and the first author now has a conflict, whose lost side has only her replacement (`model/resolve/field/rival_words.go`).

We first made `threeway.Text` report a clash. That told the last unseen writer, who need not be the rival, and took one person's cut beside another's addition for a replacement. The resolver knows who cut each word and who claims the new ones, so it decides. A write of the whole text notes no cut, and at first gave the next writer a conflict with himself, which the fault suite caught. Its author now loses like any other rival.

**Test.** The story "a word that is replaced in two ways" in `spec/vectors/lenses/doubts.yaml`. The two judges of `model/resolve` had called this conflict needless. They now allow it between an edit that replaces a word and somebody who has cut that same word.

**Cost.** A racing write that replaces a word compares the texts a second time. A word that is cut in one save and typed anew in the next is still merged as an addition.
