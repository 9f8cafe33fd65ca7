# A revert missed the edits of a device whose clock was ahead

**Who found it.** An independent test of the operator's tools, by a model.

**How it showed.** The operator gave the time that the tablet had shown, as the guide says. The revert found nothing, and exited 0.

**Cause.** While any rule had former holders, the server replaced the time of every edit that was over a minute ahead.

**Fix.** It does so only for an edit that can end a tenure: one that writes a holder's or a cut-off field, or that settles a conflict. The guide says so.
To cap the time only where it is read was rejected. Once the log is trimmed, nothing says when the edit arrived, and its author could prolong her own tenure.

**Test.** `TestOnlyAHandoverLosesItsAuthorsTime` in `internal/edge/gateway`.

**Cost.** None. A revert must still be given the server's time for such a device's handovers.
