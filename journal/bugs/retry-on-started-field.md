# A retry on a field that starts from another gives a wrong total, or loses words

**How it showed.** Version 2 added `left`, with `from: stock` and `merge: sum`, and `label`, with `from: name` and `merge: text`. Ana changed `left` from 44 to 51, and `label` from "Main valve" to "Main valve north". A rule refused the edit, and she retried it once the rule had gone. Every reader then had 7 and " north", with no conflict. The same happens when an admin applies the edit again. It also happens to a set, after `keep("lost")` on a delete, and to a write on top of a rejected one: 44, then a rejected 50, then 51, reads 1.

**Cause.** Not yet known.

**Fix.** None yet.

**Test.** `lab/bugs/retry-on-started-field.test.js`, which is expected to fail.

**Cost.** None.
