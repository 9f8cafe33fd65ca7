# Where an id was still taken for an address

## The problem

[An address](seats.md) was meant to end the bugs in which one record is taken for another with its id. The game of a record's life (`make lifecycle`) still failed on 5 of about 30 new seeds, after its known failures had been mended.
Half of all its bugs were places that had an address to hand, and went by the id.

| Symptom | Cause | Fix |
|---|---|---|
| A rejected note was erased with a stranger's job | An SDK op on top of a pending create looked its parent up again by id, and the server believes the last op about an unborn record's parent | The op copies the create's parents, as in Go |
| Edits to a living job were `record_missing` for a while | The leader's marks dropped whichever record had the id of an erased one. Every other reader of the log compared homes | The marks keep a record that still exists |
| A Go device's create merged with another crew's record | It took the home of a copy that was stored but hidden, since a restore had undone the move | A create ignores a hidden copy |
| A device kept erased values | After a restore, its space had no row for the record, so no erasure was announced there | An edit's own space watches every record that the edit names |

We first suspected the device's own erasure, and the search for orphans, of the first. Both did as the op told them.

## The others

| Symptom | Cause | Fix |
|---|---|---|
| An erased note came back empty | The SDK retried a create that had lost its values, and so its parent | Such a retry rests on the create, and is not one |
| An erased job showed empty just after a restore | The SDK sent such a create again before the cluster had repeated the erasure | It leaves erased ops out of the applied edits that it sends again |
| A refused op was applied | A parted edit came again after a restore. The retry of its first part was taken for the trace of a tear, so the second was completed | Only an earlier epoch leaves such a trace |
| A retried edit was listed as rejected again | It was held in a backup, applied after one restore and refused after the next | Only its last retry speaks for it |
| An erasure's answer left out spaces | It named those that this request had told | It names all that hold the family, if this request marked that |
| A full Go device never finished a sync | A download's staged steps took the whole reserve. Applied edits leave only when the download ends | It goes on in memory. To drop it would have fetched a megabyte on each connection |

## Meeting in an empty space

A space did not [meet](seats.md#cutting-off-writers) its readers until it had a log, so that a read could not bring a space into being. A contractor who began offline was then cut off from records that left before she returned.

One option was to give her creates `id_taken` in place of `forbidden`. That is one more special case, and she would still be a stranger in every backup until her first edit.
So an empty space now meets its readers. It stays unlisted, since only a space with a log has a name in the store. A token may allow any number of spaces, so each such read costs 16 KiB of the subject's daily quota.

## What is still open

An item's earlier values [stay in the history of a record that had it before](erasing-by-address.md#items). The code that erases a field of items could be given an item's id, but no catalog would tell devices of that, and an array that a lens has converted has no ids to go by. It was not tried.
