# A child went with the parent whose field was first in the alphabet

**Found by** an independent test of scopes, by a model.

**How it showed.** Photos cascaded from `job` and from `asset`, and assets went to everybody. So did the photos of every job.

**Cause.** The parent was the first reference by slot, and slots are sorted by name.

**Fix.** A parent that everybody holds counts only if there is no other. If several are left, `rules publish` refuses the file until it names one by `with`, and stored rules give the collection to nobody. `with` is stored as a scope with no matches, so release 0.4 fails closed on a backup that has it. It waits for node protocol 22.

To give a child only to those who hold all its parents would need no new key, but labels can only say "any of".

**Test.** `TestWhichParentAChildGoesWith` in `model/rules`.

**Cost.** A collection with two narrow parents leaves devices at the upgrade, until the rules name one.
