# A proposal gave two columns one field

**Found by** an independent test of the back office.

**How it showed.** `Discount (%)` and `Discount (£)` both became `discount`, so the migration could not be published.

**Cause.** The names were not compared.

**Fix.** The command fails, and names the columns and the flags that settle it.

**Test.** `TestAProposalRefusesTwoColumnsWithOneName` fails without the fix.

**Cost.** None.
