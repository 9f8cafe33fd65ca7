# Claims come from the history

## The problem

To find a conflict, the leader needs each record's [claims](../spec/server.md#6-claims-and-conflicts): the changes that still stand, and who made them.
Whichever replica leads next must have exactly the same ones. Yet nearly all writes meet no other, and installing those has to cost almost nothing.

## The options

| Option | |
|---|---|
| Log the claims with each result | Reasoned: every write would carry bytes that no device wants. A write that takes a shortcut would have to read its record, only to say which claims it ends |
| Each replica updates the claims as it installs | Reasoned: that runs lenses and compares words for every write, on every replica |
| **Append the op and its logged cells to a history, and work the claims out when a write needs them** | Built. An amendment needs that history anyway |

Claims are worked out by the code that decides, with the logged cell in place of its own result. So there is one set of rules, and a law checks that both ways give the same bytes.
That law earned its keep: it found a follower that lost an item's alias. A packed ledger has its claims as of at most 32 entries ago, if they had been worked out.
A fold now [borrows most of those from the leader](cost-of-resolving.md#claims-in-a-fold).

The cost is deferred, not removed. In the first storm on a hot record, catching up with the writes that had taken shortcuts was half of the leader's time for deciding.
Those steps now change the claims in place, and do not decode a plain value. Each fold also still packs a record's whole history again. To store that apart from the claims would end this, and was not built.

## What a racing write costs

A write's cost must not grow with the number of those that it races with. `go test ./model/resolve -bench 'Racing|Install'` has ten writers change one field, none having seen another.
These are microseconds for each of the last 200 writes, by the full steps. They are single runs on a machine that was heavily loaded, so only their shape means much.

| Field | After 200 writes | 2,000 | 20,000 |
|---|---|---|---|
| A plain value | 13 | 10 | 6 |
| An address in three parts | 17 | 18 | 17 |
| A sum | 11 | 10 | 9 |
| A sum in items and in boxes | 19 | 15 | 14 |
| A set | 30 | 27 | 30 |
| A text that is reworded, 2 to 7 KB | 80 | 60 | 58 |
| A text that is appended to, 2 to 16 KB | 30 | 76 | |
| The reworded text, with a claim on each word, at first | 246 | 715 | 595 |
| The appended text, likewise | 189 | 1,075 | |

To open a small record, install a plain write and pack it again takes 1 to 2 µs.

So the cost is flat in the number of writes. **It misses the design's budget,** which was 0.5 µs for a sum, 2.6 for a field with lenses, and 30 to 60 for a text.
The leader's shortcuts, which are not timed here, keep most writes away from these steps.

The first version of text was the wrong guess. It cut the whole text into words several times for each write. Two changes mended that:

- A claim on words is a range of bytes. Only the part of a text that has changed is cut into words, and the other ranges are shifted.
- A long text is merged only between two anchors, which are words on either side of the change that each text has exactly once.
  That also keeps a change in its place when a colleague has rewritten more than the 512 words that the comparison can follow.

A text's cost still grows with its length, and a merged write logs and stores the whole text. A storm on notes that grew to 20 KB slowed to a sixth of its rate, before some of this work.
To log only the splice would mend that, and would change the protocol.
