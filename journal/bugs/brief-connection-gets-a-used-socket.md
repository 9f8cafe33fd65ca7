# A brief connection was given a socket that had nearly had its time

**Found by** a run of all the Go tests, before any release had it.

**How it showed.** `TestADeviceSyncsOverConnectionsThatBarelyOutlastTheirHandshake` failed one time in three, with "a ticket came before its token".

**Cause.** A device [goes on with the socket that has tested its link](../a-lost-zone.md). It first waits to see whether the old node speaks, so on a link whose connections barely outlast their handshake, the token no longer got through.

**Fix.** Both clients dial afresh if the next connection is to be brief.

**Test.** That one, and `TestABriefConnectionGetsAFreshSocket`.

**Cost.** A device that has heard under 2 KB from a node that falls silent shakes hands twice, as all did before.
