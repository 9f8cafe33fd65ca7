# Where an upsert keeps what a row said

**The problem.** An upsert compares each row with its base, and the base was the record as the writes of imports alone would leave it. Thirteen bugs of release 0.4 came from the gap between that and what the last file had said.
A cell that needed no write left no trace, a field that no row had filled showed a default or a formula's value, an array's item took on its holder, and all imports shared one base.

**Options.** Only the last was built. The others were weighed on paper, and have no numbers.

| | For | Against |
|---|---|---|
| A table of rows in each space, by subject and id | Nothing is worked out. It outlives moves and expiry | Erasure must find values in it after records, items and fields have gone elsewhere. A row must be translated when the file's version changes. It is a new kind in backups. The bases of 0.4 must still be read, so no code would go |
| The same, with only a digest of each cell | Small | A digest of a phone number is that number. Texts and arrays need their former values to merge |
| Keep it in the record's ledger, and log what was missing | Erasure, moves, restores, lenses and expiry already reach the ledger, and the bases of 0.4 are there | The base is still folded from logged ops |

**The design.**

- An op of the kind `said` carries cells that need no write. The leader turns it into writes whose bases equal their values, which the resolver omits and the ledger keeps. For an array's item it writes the row into the base of the row's own holder.
- `Imported` names the fields whose values in a base come from defaults or formulas.
- A subject's base is the shared one up to its first write, and then its own writes. Expiry keeps one entry for each subject, before the shared one, which is all that a node of 0.4 reads. Eight subjects are kept, so that tokens with ever new subjects cannot grow a record.
- The runs of 0.5 have names that begin `import-SAID`. If a base has a cell from any other run, a cell that equals an unsaid default counts as unchanged, since 0.4 left no trace of it. So the first import after an upgrade overwrites nobody's work.
- An edit carries the cursor at which its row was compared, and stands only if no other run has written since.
- An upsert reads its own bases before it writes, and that read waits for node protocol 22. So one gate covers all of this.

**What failed.**

- To say a cell that a formula gives, in a record that nobody else had written, made the record count as shared. Three recipes of the cookbook then kept a formula's new value in place of the row's. To write the cell instead broke the tested rule that it is left to its formula. It is now said only once the record shows another value.
- To say every changed row of an array's item put the base's indexes out of step with the record's, since the import places items by their neighbours. It is now said only if somebody else has changed the item.

**What is left.** A row of an array's item is bad on every night if somebody has given the item to another record, and the row's own holder has then left the space. A field of an array's item is never reported as unsaid.

**Speed.** These are seconds for 50,000 rows on one node, in two alternating runs on a busy machine, so they show only that nothing large has changed.

| | First import | The same file | Every row changed |
|---|---|---|---|
| Before | 4.0, 4.5 | 3.2, 4.2 | 6.9, 7.7 |
| After | 4.5, 4.3 | 4.5, 4.2 | 8.0, 7.8 |

**Random stories.** In 300 stories of items, the checker of the test that found these bugs reported 49 failures before, and 4 with the first version of this change. Another 887 stories, and 372 of fields, found an item that was doubled when its former parent moved, and an emptied sum that never reached the base.
Both were mended, and 600 stories of lists then had no failure. In three stories of fields, one of which fails in the same way on the old code, a row replaced a technician's status with no conflict. It seems that the row's version showed her value as equal to its base, but that has not been traced.

**Review.** An independent test, by a model, played the same stories on releases 0.4 and 0.5. These held: an upgrade after imports of 0.4, both commands through a rolling upgrade of three nodes, a move, a revert, two subjects' bases and an expired record's id through a backup and a restore, and `said` ops with wrong types or ids.
It found that [a rule could make an unchanged row bad](bugs/unchanged-row-was-bad-if-a-rule-froze-its-record.md), and that [the command of 0.4 conflicted with itself](bugs/upsert-of-0.4-conflicted-with-itself.md). Both are mended.
Two costs remain. A cell that equals a default is really written, so the first night after an upgrade can open a needless conflict with an offline change or delete. And if two people take turns to import one source, each under her own subject, a value that goes back to what she last imported is left alone. No base can tell that from two sources that disagree.
A file with no ids now reads its whole collection: to add one such row to 100,000 records took 3.4 s, and 0.1 s on 0.4 (twice each, on a busy machine).
