# Revocations and erasures that come after a backup

## The problem

A tablet is stolen on Tuesday, and its token is revoked. On Wednesday the cluster is lost, and Monday's backup is restored. The token worked again, and what had been erased on Tuesday was back, unless the operator gave `--since`. A warning said so, but a default must be safe.

## What no design can do

Take two histories that are the same up to the backup. In one, a record is then erased. If everything written after the backup is lost, the two leave the same bytes, so a restore does the same in both. It cannot withhold the record, since that would be every record.
So the list must be written to something that survives, or the operator must decide. Tokens differ in one way: all of them can be revoked, at the price of a sign-in.

## Options

These were weighed on paper.

| Option | Outcome |
|---|---|
| Always fail unless a flag says what to do | It breaks every script that follows the guide of 0.1, in the middle of a disaster |
| Always revoke every token | A device with a fixed token stops syncing after a planned move to new machines. It does nothing for erasures |
| Devices carry the lists back | The thief may be first to connect, and it needs a signed list in the frozen protocol |
| The command keeps a list on the operator's machine | It misses calls over HTTP, and other operators |
| Note each in the file store before confirming it | Chosen. A cluster's store is a bucket or a shared mount, which usually outlives its nodes. It costs one small object for each erasure or revocation |

A backup notes since when the lists are complete, so a restore can tell "nothing was revoked" from "this is not the store". At first an erasure failed if the store was full. It now deletes that note instead.
Where there is no store, the first two options apply in the forms that break nothing: a question at a terminal, and revoking every token.

At first a list under five minutes old counted as complete, so that a planned move signed nobody out. That made safety depend on a stopwatch and on two machines' clocks, and a quick rehearsal behaved unlike the real thing. A planned move can name the old cluster, so the exception is gone.

## What is left

- A store cannot know that a later cluster has run on another. The operator must name that one.

## Setting edits aside

`--set-aside` compared epochs as numbers. But a standby that was founded before the old cluster's last recovery has the lower one, so lost edits were applied. To take the time of the restore instead would not do either, since a recovery's epoch can be minutes ahead of its clock.
The lineage now decides for the epochs that it has. An epoch that was lost whole is set aside unless it is over an hour later than the restore. That errs towards handing an edit back, which keeps it.

## Devices wait for the erasures

At first the cluster opened, and the command then repeated the erasures. We thought that an early device would only be sent the values and then their erasure. But it also writes. In `make lifecycle SEED=25152` an erased job had a note that the list lacked, so its erasure was refused and the job was back for everybody. The game gives no note a second parent, so a returning device must have sent it in between.

| Option | Outcome |
|---|---|
| Erase any child that came after the restore | Not built. A late edit that gave an old child to the job would have that child erased, where it should only be rejected. The values would still be served for a moment |
| Erase while the shards are closed | Not built. They take no transaction then |
| Open the shards, and keep devices and programs waiting at the edge | Chosen. It is one more step in the directory's list of a restore, so an interrupted command leaves the cluster closed until it is run again |

A node reads that list until the restore is over, and never again. An erasure that fails keeps nobody out, since the cure is an edit that gives the child another parent. An admin's routes, such as the export and the feed of all spaces, do not wait.
