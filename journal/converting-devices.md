# Converting devices' stores of release 0.1

## The problem

A tablet gets the new app while it is offline, with weeks of edits in its queue. It must show its data, take more edits, and deliver each old one once, with its meaning.
But the new core names things that 0.1 did not: a record's home, an item's hidden id, a conflict's id. The server's conversion chooses those, from data that the tablet has not seen.

## Who puts in the real names

| Option | For | Against |
|---|---|---|
| Both sides hash the content | No step at all | An item with no key has another hash once a colleague has changed it. With the leader's matching taken out, the frozen seed of the random test has 58 problems in 256 edits |
| The device downloads, asks for its records' addresses, and rewrites its queue before it pushes. This was the plan, and was not built | The leader never looks at content | It needs a new frame, a gate before pushes, and a second commit, all in two languages. A token that cannot read the record's new space has nothing to match with. A short connection would deliver nothing until a whole download had ended |
| **The op is flagged as provisional, and the leader rewrites it before logging it** | One implementation, about 400 lines. The queue goes first, as always. Rejected edits that are retried months later, and edits that return after a restore, take the same path | One flag in the protocol. Between the download and the verdict, a pending change does not show if its item or record has another name there |

The leader matches by equal content, then by id, and then as a device matches a deep copy. It refuses a match that rests on the item's place alone, because the plan's spike took 106 of 500 removed items for a newcomer.
An item that is not found makes the change a stray, which is a conflict that keeps the work.

## Smaller choices

- **The SDK flattens a merged field to one cell.** The copy lives only until the first download, so it needs no history. The Go client has the server's converter at hand, and uses that.
- **The old reader is a generated bundle:** 7,467 lines, and 63 KB gzipped with the converter. The plan's 31 KB left out conflicts, and only 0.1's merge can say which of its stored conflicts were on show.
- **It is behind `import()`,** although [that has failed us before](sdk-size.md). If the chunk cannot be fetched, `open` says so and changes nothing.
- **A row fences off old tabs.** A tab of 0.1 checks the format only as it opens, and writes its own number with each edit. It would have mixed old rows into the new store.
  But it stops for good if it reloads and finds an unreadable row. So the conversion adds one that only 0.1 takes for damage, and tells no tab what it wrote.
- **A storage too full for the conversion gives up its records,** and reports itself as damaged. Otherwise its queue could never drain. The Go client only frees its reserve, and then fails with the storage unchanged.

## What was measured

- **The released fixture:** 1,939 values in four runs, with only [the intended differences](../lab/released/README.md#the-intended-differences).
- **The random test,** seeds 1 to 40: 7,876 edits arrived after the upgrade, from four SDK devices and a Go one on three versions. Every value was what its user meant, and every change to an item that had gone was in a conflict.
  Four seeds (7, 12, 22 and 29) had a needless doubt about a sum, which is a [known issue](../docs/known-issues.md). Each item there has a unique label, so the test says nothing about items that look alike.
- **50,000 records of three items each, and 5,000 pending edits,** on SQLite: the first `open` took 4.5, 5.3 and 6.7 s on a busy machine, and the next 0.2 to 0.3 s. The conversion holds the main thread.
- Once each, by hand: Hermes 0.12 converted the Expo store and showed what 0.1 had, Metro bundled the example for Android and iOS, and Vite made the converter a chunk of its own.

## Wrong guesses

- **"A launch is a writer."** A launch of 0.1 had one number for all its spaces, and counted from 1 in each. Both clients found an edit by writer and number alone, so one space's log could acknowledge another's edit.
- **"A cursor means the same after a move."** Release 0.1 renumbered a moved record. So an op that follows it now loses its cursor, and so does one from an epoch that the cluster does not know. The second removed needless conflicts from the fixture's single node.
- **"A retry may show as a plain cell."** That was then the rule, and a sum on show fell from 1,891 to 1,182 at the upgrade. The random test found it in 4 of its first 9 seeds.
- **"To keep rejected work is enough."** Its author could retry it too, and a sum would count twice. The settlement now stands for that op.

## Changed tests

| Test | Was | Is |
|---|---|---|
| The SDK refuses a store of 0.1 | Refused and unchanged, even without its device's row | `lab/released/stores` opens both, and delivers their queues |
| The core's size, and that a browser fetches no more code | Of everything | Of everything but the converter, which must be reached by one `import()` alone |
| The checker's conflicts after a restore | Anything from those of the cluster up to 0.1's number | Exactly those of the cluster |
