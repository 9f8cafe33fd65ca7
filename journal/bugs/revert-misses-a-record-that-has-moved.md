# A revert succeeded and left damage in a job that had moved, or was moving

**Who found it.** An independent test of the operator's tools, by a model, in two scripts.

**How it showed.** A job that had left `--spaces` last week was spoiled by an edit that followed it, and nothing was listed. A job that kept moving dodged every pass. Both reverts exited 0.

**Cause.** A revert read spaces, and took that for reading records.

**Fix.** A plan also lists departures. Each pass ends by following the records that have left since the revert began, or for a space that it does not cover, and plans each where it is. One outside `--spaces` is listed as `elsewhere` if the subject's work may show there.

**Options.** To go on until a pass sees no move never ends in a busy fleet, and to hold moves back would stop them for minutes.

**Tests.** `TestARecordThatDodgesEveryPassIsStillReverted` and `TestDamageThatFollowedARecordOutOfTheSpacesIsListed` in `internal/ops/revert`.

**Cost.** With `--spaces`, each pass plans every record that has ever left them. It needs node protocol 22.
