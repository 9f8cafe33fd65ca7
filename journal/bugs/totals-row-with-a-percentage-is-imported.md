# A row of totals with a percentage became a record

**Found by** an independent test of the back office.

**How it showed.** `Total,40,100%` was imported.

**Cause.** Any cell that was not a bare number made the row count as a record.

**Fix.** A percentage, an amount with a currency's sign and a dash count as figures.

**Test.** `TestARowOfTotalsMayHaveAmountsAndPercentages` fails without the fix.

**Cost.** None.
