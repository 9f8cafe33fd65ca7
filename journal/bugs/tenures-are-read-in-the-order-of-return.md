# After a restore, former holders were read in the order in which devices came back

**Who found it.** An independent test of the operator's tools, and a check of its leads, by models.

**How it showed.** A technician who had been recalled could write again. A tenure that had run out began anew. A holder whose handover returned after the next one was never counted, and her work stayed held. A user with a scope could take back a job after a colleague had written to it.

**Cause.** `readTenures` and the guard of scopes walked the history in the order of the log.

**Fix.** `Record.Past` now gives the steps in the order in which they first took effect, and that is all that rules are given. A returning handover counts even if it has given way, and is dated by its author's time. Devices claim those turns, so three things keep a claim from waiving anything:

- A write to a holder's field that gives way is also judged as it was written. Otherwise anybody who may edit a record could invent a tenure, by a write with no effect.
- Once a returning op has written the cut-off field, each later write to that cuts off, even of the same value.
- The guard counts a colleague's write as later if either order says so.

**Tests.** `TestARecalledHolderStaysCutOff` and `TestAHolderWhoseHandoverReturnsLastStillCounts` in `internal/ops/backup`. `lost_turns_test.go` in `internal/edge/gateway` has the expiry, the guard and the invented tenure.

**Cost.** A history is sorted when it is read, and a handover that has given way is judged twice.
