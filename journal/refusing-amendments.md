# An amendment that cannot repair an entity is refused

## The problem

An amendment that changes an entity's key leaves what people wrote on the former entity. One that corrects a merged value cannot do so in the copy that a move has made. Release 0.3 listed both, but only once the amendment had taken effect.

## Why neither can be repaired

A new key can split one entity, as when "Leeds" was cut from both "Leeds East" and "Leeds West". It can also join two that have different managers. Nothing that is stored says which of the new entities a value was meant for, or which of two should win.
A copy has values and no history, and its original may since have been edited or erased in a space that the copy's readers may not see. To merge again needs the edits.

## Options

| Option | Outcome |
|---|---|
| Refuse in the command | The console and programs would go on amending unasked |
| Refuse for every record that would be listed | That includes any record whose history has expired, so every amendment would first read every record. An amendment is the answer to an emergency, and the operator can do nothing about expired history but force it |
| Reuse `--allow-loss` | A team that has one lossy lens passes it every time |
| **Refuse on the server, only for entities, unless `force` is set** | An amendment that touches no entity reads no record, as before. Any other first makes the list that it would make afterwards, on all shards at once |

If the search cannot be made, the amendment is refused too. That is so after 30 s, if a shard does not answer, and while a node of 0.3 lacks the read. `dev` forces its drafts.

### A rollback does not wait

At first `rollback --amend` made the search before anything else, and was refused as a whole. So a dead shard, a node of 0.3 or one entity with a value kept a broken version in use.
It now withdraws the version first, in an entry of its own, whenever a search is needed. These are single runs, on one node with four cores, two shards and 200,000 jobs whose towns get new keys:

| | Withdrawn after | Amended after |
|---|---|---|
| Release 0.3 | 38 ms | 43 ms |
| The search first | 715 ms | 718 ms |
| **The withdrawal first** | 36 ms | 746 ms |

The amendment of an entity still waits for the search, which grows with a shard's records. At that rate a shard of about four million would reach the 30 s, and need `--force`.

## What remains

The search and the amendment are two steps. A write between them is listed afterwards, and the command fails as it did.
An offline device can write to the former entity after the amendment. In release 0.4 that entity then showed under its former id, with the value. [Such an edit is now rejected](bugs/an-offline-write-stays-on-a-replaced-entity.md).
