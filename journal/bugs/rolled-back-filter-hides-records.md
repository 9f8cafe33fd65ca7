# A filter for older versions outlived its rollback, and hid records from every later version

**How it showed.** Version 2 hid templates from older apps, and was rolled back. Version 3 restored `is_template`, but never showed a template, not even one that it had just created. To repeat the filter was refused.

**Cause.** Every version that did not descend from version 2 counted as older.

**Fix.** The filter does not hold for a version that has restored a field which it reads, or for that version's descendants. A later version may repeat the filter.

**Test.** The stories "a filter for older versions is rolled back" in `spec/vectors/lenses/contests.yaml`, which Go, TypeScript and the reference all play.

**Cost.** None.

**Review.** Without the fix, two of the stories fail. It held for a field that is restored two versions later, renamed and converted, and after a second rollback. It did not for [one that only a formula reads](filter-hides-records-from-a-formula.md), which is now fixed.
