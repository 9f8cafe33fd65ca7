# After a restore, a webhook that release 0.3 began sends edits from before `--from-now`

**Who found it.** The model that [gave a webhook's state its start](../commands-that-cannot-prove.md#a-webhooks-start), by reasoning.

**How it shows.** A webhook of 0.3 is begun with `--from-now`, and upgraded. The cluster is restored twice from one backup, and the webhook posts an edit that it was told to leave out. See [the script](../../lab/open/operators/webhook-that-03-began-sends-earlier-edits-after-a-restore.mjs).

**The cause.** After a second restore the feed goes back to the start of the log, and a state file of 0.3 does not say where its webhook began.

**Why it is open.** The present cursor cannot stand in for the start, since a later backup can bring back edits from before it which were never delivered. To repeat is safer than to skip.
