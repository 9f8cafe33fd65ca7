# `until` with a date was accepted and ignored

**Found by** an independent test of scopes, by a model.

**How it showed.** With `until: due`, no record ever left a tablet.

**Cause.** The result was parsed only as a timestamp, and a failure means never.

**Fix.** A date is its midnight in UTC, as in queries.

**Test.** `TestARecordLeavesAtTheMidnightOfADate` in `model/rules`.

**Cost.** Nothing.
