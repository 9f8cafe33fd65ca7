# A new child was still stranded in any space that was older than the retention

**Who found it.** An independent test of the fix to [a child of a job that had moved twice](child-of-a-job-that-moved-twice-is-stranded.md), by a model.

**How it showed.** With `--retention 3s`, after 70 s, a new visit to a job that had moved twice stayed behind untold, with the SDKs of 0.3 to 0.5 and with Go. A restored Go form was rejected. So the fix ended as soon as any of a space's history had expired.

**Cause.** The guard for expiry refused every op whose cursor was before both the record's arrival and the expiry. An op on a record that its device lacks has no cursor, and nor has a new child of such a record, so it refused the very ops that the fix was for.

**Fix.** The guard applies only to an op that has a cursor. An author who had no copy cannot have had that of an expired record.

**Test.** `TestAHomeIsSuppliedInASpaceThatIsOlderThanTheRetention` in [unsaid_homes_test.go](../../internal/shard/routing/unsaid_homes_test.go). The test after it guards expired and lost records.

**Cost.** None. A record that release 0.1 had moved has a guard of the same form, which was left, since that release freed ids. By reading, such a record still gets no home.
