# The later of two old apps that filled one field read the other value, untold

**Found by** an independent test of the clients.

**How it showed.** A lead had been wrapped and then extracted. Two old apps named Al and Cy at once. Both read Al, and neither had a conflict.

**Cause.** Each write added an item, and old apps see only the first.

**Fix.** If two writes fill one empty field and the merge would hide the second, that replaces the first, with a conflict, as it did before the migration. A wrapped `set` still keeps both members, as its setting asks.

**Test.** "Two people fill an empty field" in [wrap.yaml](../../spec/vectors/lenses/wrap.yaml).

**Cost.** The new version has one row where it had both.
