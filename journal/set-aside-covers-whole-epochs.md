# An order to set edits aside covers whole epochs

## The problem

Say that Tuesday's backup is restored with `--set-aside`, and Monday's is restored later. The edits from between the two backups were good, and three fixes in turn tried to spare them:
[by their dates](bugs/older-backup-sets-aside-edits-that-were-kept.md), [by the head of each space](bugs/damage-that-was-set-aside-returns-from-an-older-backup.md), and [by a list of moved records](bugs/older-backup-sets-aside-a-kept-edit-that-followed-a-move.md).
Each was needed because the one before let damage return in silence. The last still did so beyond 10,000 moved records or about 40,000 spaces, and for every order of release 0.2, where a device's clock decided.

## The options

| Option | Why it lost or won |
|---|---|
| Store the heads without a bound | Orders are copied whole to every node, backup and store, at 26 bytes for each space and moved record. Orders of 0.2 would still go by clocks |
| Have devices name the space of each position | It changes the protocol, and leaves out the SDKs that have shipped |
| Spare nothing | Chosen. The good edits are handed back too, and `resend()` applies them. It needs two restores, the second of an older backup, and it loses no work |

## Stored orders, and nodes of 0.3

The members `since` and `heads` are ignored where they are read, so an old order covers at least what it did. A new order has neither. Release 0.3 spares an edit only if it was made before `since`, so by its code a leader on 0.3 obeys a new order in the same way, and no gate is needed.
While a leader on 0.3 holds only an old order, it spares what it spared before.

An epoch that was lost whole is still judged by its name, which is a time from the nodes' clocks, with an hour's slack towards handing back. [The earlier page](outliving-a-restore.md#setting-edits-aside) has that.

## Tests

The three tests that demanded the sparing now demand that the edit is handed back, and that it is applied when it is sent again. Their checks that damage stays aside are unchanged. They are in [lasting_test.go](../internal/ops/backup/lasting_test.go), with one for an order as 0.3 stored it.
