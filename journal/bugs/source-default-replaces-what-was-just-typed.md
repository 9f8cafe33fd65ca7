# A column's default replaces what a technician has just typed

**Who found it.** An independent test of the connectors, by a model.

**How it showed.** A technician raised jobs with no status, and marked each as done within half a second. Write-back made the rows, and the column's default came round as the database's own edit. Where that landed just after hers, it won, with a conflict.

**The cause.** Whatever the database makes of a write is sent as a change, and the later of two changes wins.

**Options.** A write that yields to any other would be exact, but the HTTP API has none, and every node would need it. To read the record again first would only shorten the race.

**The fix** is `internal/ops/source/defaults.go`. Write-back reads what the database has made of a new row's empty columns, in the same transaction. The journal marks the edit that brings just those values. If that wins a conflict, the source keeps the lost side before the batch counts as sent.

Its first version asked for conflicts by a bare position. A restored cluster refuses that, so the source stopped for good, as long random days showed within minutes. It now gives the whole cursor, and no refusal there stops it.

**The test** is `TestAColumnsDefaultGivesWayToWhatIsTypedMeanwhile`.

**The cost.** Each edit with defaults takes one more request, for its conflicts. The default shows for a moment, and her device hears of a conflict that then closes. If a rule refuses the source's settlement, the conflict stays. An edit that she makes without having seen the default or the settlement wins, with a needless conflict.

**Review.** A second model had a tablet create 150 jobs a run and type up to six statuses into each, milliseconds apart, with and without kills of the source. The last status stood on both sides every time. About half of the jobs still had a conflict in which the typed status had won over the default, as with release 0.4.
