# The last silent errors about items, and the changed rules of their judges

[The independent check](independent-check-of-the-second-core.md) left six findings about items. Four were the product's, and two the judge's.

## The product's

| Season | Cause | Fix |
|---|---|---|
| 23256.1 | A program's delete of an item that no record of the space had was dropped, on the guess that a colleague had removed it too. Its new record had left the space | That special case is gone. The resolver already tells a removed item from a stray |
| 23234.1 twice, and 7101.4 | A user's item or tick lost, and a third person's list brought it back. Before she saw that, her own next list took it away again, and only colleagues were told of such a loss | She is told too, unless she had chosen to remove the item |

The first reading of 23256.1 blamed the old JSON copy, and that of 7101.4 a colleague's `keep`. Neither mattered.

## The judge's

[Its tests](../lab/checks/ordinary/removals.test.ts) plant an error beside each change.

| Season | Old rule | New rule | Why |
|---|---|---|---|
| 23254.1 | A removal holds when the rejected addition of its item is retried | It does, unless its author has herself kept the winner of the removal's conflict | That conflict offers the removal as its lost side and the item as its winner. She chose the item. The restore had no part in it |
| 23234.4 | A removal that had lost with a conflict counted again once the item was gone, so its author had to be told twice | If it is gone by a later change to its plain list, the author of that one must be told instead | The first author had been told, and had not asked for her removal again. The second was told |

## What new runs found

Seed 14011 of the check of clashes passed when it was run again, with 43 episodes. With `--kinds tools --nodes 1 --faults none` it played 404, and four of them failed. Faults had no part in it, and only made the run slow.

- **An old stray replaced newer values** when its item came back, even its own author's correction. It now gives way to what was written meanwhile, as a late op does.
- **A reordering moved the wrong item in silence** (season 31001.3), after a colleague's copy had reworded one item and added a like one beside it. A placement now crosses any guess at its item.
  A swap may be cut as a move of either item, and an addition is placed by its neighbours. So a placement beside the item counts too, but only if the guess came with a change to the list. Otherwise the id is in the right place even if the guess is wrong.
- **An addition to a sum counted twice,** in two of 310 episodes of `--kinds count,length`. Its edit had followed its job and been held there, and the job had gone back. The release left a receipt that named the holding space as the edit's own.
  When the device sent the edit again, a rule for release 0.1 took that for the receipt of another edit. A receipt now always names the space to which its edit was sent, and the rule reads that.
- **A sum had a conflict although it had lost nothing** (seed 12103). The doubt was right: the device had shown 12 units for 17. A pending edit in boxes had taken the sum below zero, where no figure in units rounds to the one that was typed, so the device dropped the remainder. It now shows both forms, as the server stores them.
- **A reordering was dropped** (season 31007.2). Its item showed under two ids while its addition was retried, and the server chose the one that had stayed in place. It now prefers the one that was moved.
- **A `keep` undid a reordering in silence** (season 31014.4), which had arrived while one of its two items was removed. The item now returns to the place that the reordering gave it.

| Judge | Old rule | New rule | Why |
|---|---|---|---|
| Clashes | An item is where a last move put it | A move that was made on top of a rejected move need not count, if its author has a conflict that offers it | It starts from a record that never had the item, so it is a stray. The judge had that rule for changes, and lacked it for moves |
| Clashes | A change has strayed if any stray's lost side has its value | The stray must be its author's, and its winning side must lack the value | A stray move has the whole item on both sides, so a change that had been made was taken for a stray |
| `TestLaws` | A stray that lands replaces any value | It must give way to one that was written after it, and its author must be told unless she wrote that | The first fix above |
| `TestLaws` | A guess may conflict with an earlier placement of its item | It may with an unseen placement or addition of its item or a neighbour, in either order | The second fix above |
| Ordinary use, 31005.3 | A removal must be a conflict for whoever wrote to the item after its form was opened | Not if the form showed that very value, and the second write had reached the device before the save | Two people had ticked one item, and the remover saw the tick. A JSON copy that equals the present record cannot say how old it is |
| Ordinary use, 31005.2 | An item lies between its neighbours, unless it met an unseen `reorder` | An unseen `keep` counts too, if it reversed those very neighbours | No place is then between them |
| Ordinary use | An addition and a reordering have no ground for a conflict in a list that merges | They have if the reordering reverses the new item's two neighbours | Both cannot stand |
| `TestLaws` | Of two ids of one item, the author means the one that she changed or left | One that she reordered comes before one that she left | The fix for season 31007.2 |
| Ordinary use, 31015.2 | A conflict is news only when its key is first listed | So is one that had left her list, and that a restore opens again | It was listed again, with the lost wording in its lost side |

## Where that leaves the check

Seeds 31001 to 31018 made 361,728 saves while these fixes landed, and 8 of the 18 runs failed. The last six had 6 findings in 120,576 saves: three about the order of items, of which one is fixed, and three that seem to be the judge's, of which one is corrected.
None of those lost an item or a value. The other four are below, with one from seed 27110. A run of 200,000 saves should still be expected to find something.

## Second reading

A model that wrote none of these rules read those for ordinary use, and changed none. Each is tied to a cause in the history, and its planted errors are found.
It read those of `TestLaws` with [the other array laws](changed-array-laws.md), and read the two for clashes without running them. Three rules have slack:

- That for 23234.4 accepts any later change to the list, and not only a removal of the item. The narrower rule found no other loss in 16 kept seasons. The wider stays, since the first remover was told either way.
- That for 23254.1 knows a conflict only by job, list and sync, so to decide against one of two such removals excuses both.
- In clashes, a move that waits in a conflict may also have been made.

## The last five

These came after the second reading.

- **An addition ended on the wrong side of an item that a `keep` brought back** (31018.2). The server made up the keep's wish from the present list, so it outranked a real one. It now covers only the item's former neighbours.
- **A plain list undid a reordering in silence** (31017.4). It compared the orders before it brought back a removed item. That item now returns to its former place first. The restore, which the first reading blamed, was not needed.
- **A tick landed on the item that a rejected edit had replaced** (27110.4). The copy's new item had been given the old one's id by a guess, and the note of that was rejected with its edit. The server now sees in the base that the author would not recognise the item, and opens a conflict.
  Devices could instead repeat a guess in each later write. That was not built, since it needs the same test on the server and a rule in two clients. The price is a needless conflict after a true rewording that was rejected.

| Judge | Old rule | New rule | Why |
|---|---|---|---|
| Ordinary use, 31017.3 and 31020.1 | A user who dismissed a conflict while the job was deleted was told only if it was an overwrite with her value | Also if it offered her item against its remover, who had not deleted the job | Both traces show that conflict on her device |
| Ordinary use, 31018.4 | Every `keep` brings the work back, unless the server refuses it | That of an item's move need not, if the client refused it with a reason and one of its jobs has changed space | No item moves between spaces. The history did not tell the judge of the refusal |
| `TestLaws` | A change to a present item never conflicts with itself without a guess | It may if its author saw a text that the item has never held | The third fix above |

### Second reading

A model that wrote none of these rules read their diffs. Both for ordinary use were too loose, and their tests now plant the errors that had passed.

- That for 31017.3 accepted a conflict that offered the item without her remark or photo, which a `keep` could not have brought back. The lost side must now have the value. The history does not record a side's ticks, so for those the item still suffices.
- That for 31018.4 excused any refusal once either job had ever moved. The jobs must now be in different spaces at that time, so not if both have moved, one has returned, or a restore has undone its move.

That of `TestLaws` only allows a conflict, so it can hide no loss.
