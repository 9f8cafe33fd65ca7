# A migration made an old app's increments throw

**Found by** an independent test of migrations and rollbacks.

**How it showed.** Version 2 showed a sum of pence as a decimal. Once an unchanged app had synced, each of its calls of `increment` threw.

**Cause.** Both clients asked only for the newest version's merge setting.

**Fix.** They also accept the app's own version's, and show any increment as a difference. The server already added one whatever the setting.

**Test.** `lab/bugs/sums-and-formulas.test.js` and `client/pending_merges_test.go`.

**Cost.** None.
