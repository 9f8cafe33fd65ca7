# The last silent errors about items, and two changed rules of their judge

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
