# The laws of a keep

These rules of the resolver's laws changed with [whom a keep tells](keeping-a-side-and-bystanders.md). The reason is the same for each: to keep a side is to choose against the winner alone, so the keeper's screen excuses nothing.

| A keep that | Old | New |
| --- | --- | --- |
| Removes an item | A conflict for earlier work that the keeper had seen is needless | It is required, unless the work is the winner's or a remover could have seen it. It is needless if every remover had surely seen it |
| Brings back an item | A conflict for a remover whom the keeper had seen is needless | It is required for each colleague who had chosen the removal in another op than the winning one |
| Deletes a record | No conflict is required, and one for work that the keeper had seen is needless | One is required, or needless, as for the delete that it keeps. The winner and the keeper need none |

A move must now also be a conflict with a guess at its item that it had not seen. That was needless before.

The third rule was overlooked at first, since the usual seeds passed. It failed on 7 of the 3,000 seeds from 700001. One of them, 701011, still fails, and is among the known issues.

## Second reading

A model that wrote none of these accepts them, since each requires more conflicts than before. But the third had stopped calling a conflict needless if it told the winner again of the work that the keep chose against. It does so again.
