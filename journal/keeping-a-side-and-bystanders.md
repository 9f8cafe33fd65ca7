# Whom a keep tells

## The problem

A conflict about hidden work closes when its item or record comes back. If the remover then kept his side, the work went again, and its author had no conflict.
A keep counted as having seen all that its device had read, although its user had only chosen between two sides. The check of ordinary use found that on a plain list (season 61005.1).

We then listed what closes a conflict without a settlement, and tried a keep after each return. That showed three more silent losses:

- In a keyed list, after a whole copy had put the item back.
- In a plain list whose keeper had never removed the item, and had only saved after its removal.
- In a record, after an undelete. A kept delete did not look for hidden work at all, so it also hid work that its keeper had never read.

A run with more removals and keeps then found the reverse (season 70004.6): a keep brought back an item that a third person had removed on purpose, and he was not told.
Every remover but the winner now is. To spare one who had also won a conflict over the item would have left that very case silent, since the keeper had dismissed his conflict.

Nothing but a settlement, a repair or expiry closes a conflict about a text, a set or an object, so those have no such case.

## The options

| Option | Result |
| --- | --- |
| Tell those whose work ranks after the conflict | This was the rule, and it misses all earlier work |
| Judge a keep by the cursor of the op that it brings back | Right for a delete, and chosen there. Not built for lists: one that was saved after a colleague's removal has a cursor past work that it never showed |
| Tell everybody but the winner | Not built. Whoever had once ticked an item would be told, although its remover had seen that |
| The same, except for work of which the item's last remover knew | Chosen for items. It costs one bit in each claim |

## The law

The laws of arrays had required only the first option, and called any other such conflict needless. They now require the last, in histories with restores too, and allow it unless every earlier remover had surely seen the work.
The new law first failed on seeds 945 and 1082 of 1,500. Both were its own mistake: the winner had put the same item back twice, and it took the first time for a bystander's work.
