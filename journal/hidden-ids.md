# Each item of an array has a hidden id from birth

## The problem

The worst bugs of release 0.1 were ticks and remarks that landed on the wrong checklist item, or were lost. An audit wrote 17 stories of ordinary use, and
nearly all were about arrays. The cause was one decision: an array was stored as its author wrote it, and every reader worked out from the content
which item was which. A tick changes the content. So each fix added another guess, and a guess that was right for one story was wrong for the next.

## The options

**Items as records,** like the entries of a list. It needs no new mechanism, and its model passed 35 stories and 14,000 random histories. It lost on what it does to real apps:

| Case | As records |
|---|---|
| A stroke of 4,096 points | 4,097 ops, so the edit is `too_large`. A published migration cannot gain a setting that opts out |
| Two people redraw a triangle | Six points, and nobody is told |
| Three devices create a record under a fixed id, as the cookbook advises | Its three items become nine |
| A rule such as `size(points) >= 3` | It judges each op, so it refuses every create |
| A device upgrades offline past "points to bytes" | It cannot show its own pending points |
| A checklist of 20 shared labels, packed | 783 to 1,125 bytes with random ids, and 284 to 502 with ids that start with the parent's. Inline and without ids it is 31 to 42 |

A `convert` can also compute an array, and its items need ids inside a value. So records would have been a second mechanism, and not the only one.

**One value, with an id in each object.** This is what was built.

## The form of an id

- **A new id is `~`, nine random digits that one save shares, and a count.** The shared prefix compresses. An id that spelled its op's key would have said by itself
  whether it is new, but is twice as long, and an upgraded device has pending items with 0.1's ids. So a write lists the rare items that it puts back, and any other unknown id is new.
- **An id is relative to its record,** as 0.1's were. A lens does not know the record's id, so the items of a `convert` can have no other kind. A move puts the old record's id in front, and the row's id stays the same.
- **A create's ids come from content, by 0.1's own function for items with no key.** Two creates then share their equal items. I first meant to derive them from the key, which would have kept
  ids such as `r~lkt86x` in the cookbook. But a second create with that key is then a write of every field, and unticks the item that the first creator has ticked since.
- **A keyed array stores an `id` only if an app chose it.** Otherwise it shows the hidden id. So no lens calls `identify`, and no id is stored twice.

## Matching a deep copy

A form that passes through JSON loses the ids, so the device matches its items once with those that were on show. These are percentages of saves that are matched wrongly, and in brackets
taken as sure, in lists of 3 to 12 differently worded items. The first three rows come from the design's model, and the last three from `TestWrongMatchesAreRareAndAreMarkedAsGuesses`, with 2,000 saves each.

| Matcher | Tick and remark | Reword | Remove and add | Reorder | Three changes | Remove and reword |
|---|---|---|---|---|---|---|
| Half the values, as in 0.1 | 78 (0) | 0 | 68 (68) | 0 | 81 (46) | |
| Position | 0 | 0 | 16 (16) | 0 | 50 (27) | |
| Any rare text | 0 | 0 | 100 (0) | 0 | 49 (0.6) | |
| A label, then guesses | 0 | 5.6 (0) | 4.7 (0) | 0 | 11.1 (0) | 10.0 (0) |
| The same, trusting a place only between equally many items | 0 | 5.6 (0) | 4.7 (0) | 0 | 11.7 (0) | 15.1 (0) |
| **A label, then guesses, and a last item can be reworded** | 0 | 0 | 12.2 (0) | 0 | 12.5 (0) | 5.8 (0) |

With repeated wordings, one save in 12,000 was wrongly sure.

The fifth row was my wrong guess. When one new item replaces two, it seemed arbitrary to pair it with the first. But that is right half the time, and never to pair is always wrong
for a rewording. It is in the commit "Measure the matcher, with a variant that trusts a place less".

The last row is what was built. A last item that differs only in its label is either reworded, or removed and replaced by a new one, and nothing in the save tells which.
The design chose the second, and so took each rewording of a last item for a removal, which drops the fields that the app cannot see. Taking it for a rewording is wrong
more often when a save both removes and adds, but that is the rarer save: wrong guesses in [the ordinary-use check](resolving-items.md#the-ordinary-use-check) fell from 39 to 11. Both readings are marked as guesses.

The model also paired items whose declared keys differ, which put a signature on a part with another serial number. The stories of 0.1 caught that: see [the stories that changed](changed-item-stories.md).
