# Searches and queries passed over a list that had been unwrapped

**Found by** an independent test of the clients. Release 0.2 has the bug too.

**How it showed.** After an `unwrap`, the app has a plain string. A search skipped it in silence, naming it threw a TypeError, and `contains` refused it. By reading, unwrapped decimals and timestamps were also sorted as text.

**Cause.** Searches and queries looked for a path's type only among the stored fields, and such a field is still stored as a list.

**Fix.** `typeAt` gives the type that the app sees at any path. A default search now includes the lists that show as an array or as one value.

**Test.** `js/client/test/reshaped-reads.test.ts` has the story, and fails without the fix.

**Cost.** A default search of such a collection reads every record, as one that names a list does. That was not measured.
