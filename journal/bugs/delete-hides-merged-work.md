# A delete hid a colleague's work in silence if the deleter had first edited the same notes

**How it showed.** Offline, Bo edited notes that have `merge: text`, and then deleted the job. Ana's unseen words went with it, and nobody had a conflict.

**Cause.** Bo's edit had merged with Ana's into one cell with his stamp. The search for unseen work read only that stamp, and not the cell's `with`.

**Fix.** The write that a cell includes counts as work that a delete can hide. A cell names only the last other writer whom it includes, so of several unseen writers only that one is told. The deleter always is, and the conflict has everybody's words.

**Test.** The stories "a delete after a merge" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** None.

**Review.** A delete was tried before each edit of 3,000 random histories of sums, texts and sets. It always had a conflict with the last unseen writer of each field, and never one if nothing was unseen. Earlier writers of a merged field are still not told.
