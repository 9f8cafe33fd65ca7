# A write to a field that is made from child rows is acknowledged and never shows

**How it showed.** With the recipe [Child rows become a field](../../docs/cookbook.md#child-rows-become-a-field), an old app added a current posting, Bath. Ana, offline on the new version, set `facility` to Hull, and synced last. Her edit was applied, but her version reads Bath, and nobody has a conflict. Hull is in a second current row. If there was an earlier posting, which the old app ended, Hull has replaced the facility of that past posting.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/unwrapped-row-write-unseen.test.js`, which is expected to fail.

**Cost.** None.
