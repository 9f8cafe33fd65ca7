# Scopes that a restore would widen

## The problem

We hid a price after a backup, restored that backup, and a technician read the price. The catalog goes back with the data, and the scopes are in it. So it was after an unsafe recovery onto old disks.
The guide said to publish the rules again before devices could connect, but a default must be safe. No other rule concerns reading.

## Options

These were weighed on paper.

| Option | Outcome |
|---|---|
| Withhold parts after every restore | The simplest. But nearly every restore has the latest scopes, and can prove it, and a denied tablet shows no jobs |
| Carry the later rules file, and publish it during the restore | It may name a version that the backup lacks, and may be lost too, so a refusal is needed anyway. Its rules on writing would also refuse acknowledged edits that had passed under the earlier ones, as they return |
| Serve what both the old and the new scopes give | Each reader of scopes would need two catalogs |
| A list of its own beside the revocations | It needs the same six copies: the directory, disks, the file store, manifests, neighbours and the old cluster |
| **A change of scopes revokes all earlier scopes** | Chosen. It is one more cutoff among [the revocations](outliving-a-restore.md), so every source has it already |

A catalog whose rules are older than the cutoff serves no part. Any publication ends that, even of the same file. Where the revocations are incomplete, the restore or the recovery sets the cutoff to the present.
A publication's time is after the last one's and not before the cutoff, so a slow clock cannot keep the scopes revoked. A change to the rules on writing alone revokes nothing.

## Edits meanwhile

They are decided under the backup's guards, which is how they were first decided if they are from before the change. To hold them would have made every scoped tablet list its last day's work as rejected.
The cost is that a user may, until the rules are published, write a field that was hidden later, or change who reads a record that the backup's scopes give her.

A returning edit that a rule refuses is judged again as others return, unless rules have been published since the restore. To confirm the scopes would have ended that, so only rules that differ now count.

## What is left

- The server cannot tell a narrowing from a widening, so either needs the rules to be published again.
- A denied device drops its copy, and downloads its part afterwards. To stall its feed instead would have kept that, but with no reason to show, and no erasure would reach it.
- A reassignment over HTTP that the restore has lost is data, and not a scope. The job is back with its former holder until the caller repeats it.
