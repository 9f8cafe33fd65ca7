# The console's check of every record let a failing lens through

**Found by** an independent test of the operator's tools.

**How it showed.** A lens failed on 40 of 50 values. "Check a sample" asked for consent to the loss, and "Check every record" published without it.

**Cause.** The server applies the limit on failures only to a sample, since it sees one page of a whole check. The command applied it to the total, and the console did not.

**Fix.** The console applies it to the total too.

**Test.** `js/console/test/console.test.ts`, on a check of two pages.

**Cost.** None.
