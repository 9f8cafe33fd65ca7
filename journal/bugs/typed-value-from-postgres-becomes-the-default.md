# A database's value was stored as the field's default

**Found by** an independent test of the back office.

**How it showed.** An enum's value `none` became `granted`, and a float's NaN became 0.

**Cause.** The words that files use for a null were applied to queries, which have real nulls.

**Fix.** In a query only a null, a blank in a field that cannot hold one, or a value of `--null` stands for no value.

**Test.** `TestOnlyAFlagMakesANullOfADatabasesValue` fails without the fix.

**Cost.** A query whose text has `N/A` for a number now needs `--null N/A`.
