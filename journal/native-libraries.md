# Kotlin and Swift over one C interface

Field tablets run Kotlin and Swift. A port would be a third copy of the rules about data, so both are thin layers over the Go client.
A trial had compared that with the TypeScript SDK in QuickJS: a return of 2,000 pending and 5,000 missed edits took 0.34 to 0.66 s against 10.2 to 12.8 s.

## The interface is a pipe

[The boundary](../client/native/abi.go) has three functions: make a port, write a request, and read events. These choices were reasoned, and the others were not built.

| Choice | What lost | Why |
|---|---|---|
| The host reads into its own buffer | A call that returns a string to free, as in the trial | A wrong pointer given to `free` kills the app, and cannot be checked |
| Every request is answered by an event | Calls that block | A wait for a verdict would hold a thread for weeks, and could not be cancelled |
| A watch is one request, which sends an item when asked for more | A handle for each live query | A coroutine that is cancelled between making a handle and keeping it leaks the query |
| A write's result is its verdict | Looking the edit up by its key | An edit that is no longer listed may have been applied, or rejected and dismissed |
| A record is a `Shown<T>` | A data class that carries its view token | `copy` drops a hidden property, or else keeps it, and a changed copy is then taken for what was shown and saves nothing |
| Each source of tokens has a number | One callback that `setUser` replaces | The last user's connection could be given the next user's token |

Generated types cannot tell `{"x": null}` from `{}`. A form that changed only a title would have rewritten such an array, over a colleague's change.
So a save sends the record as it was shown, as the types spell it unchanged, and as it is now. `respell`, in Go, keeps the first wherever the other two agree.

## Panics

A request's goroutine is easy to guard. The client also starts goroutines and timers of its own, and a panic in any ends the process.
Each now begins with `defer panics.Catch()`, which a test enforces, and which does nothing in a Go program.

The first `Catch` returned. Reading the callers showed why that is wrong: the builder of an index would have taken a dead worker's share for empty, and stored the index.
It now never returns. The port reports the panic, closes the file, and only then ends its events, so the app can open the file again.
A test caught a second mistake: closing the client answered the waiting requests with `closed`, on which a flow ends as if nothing were wrong. The panic is now the last event.

Go's fatal errors, such as running out of memory, still end the process. So does a panic in a goroutine that a library starts.

## Checks

The harness's Kotlin device uses the public API alone, and takes the Go device's commands. So every check that has Go devices can run with it.

| Check | Result |
|---|---|
| `make ordinary`, seed 1, 5,024 saves, with a Kotlin user in every other crew | No error, and 2 needless conflicts, both after a restore. One was a Kotlin user's |
| Seed 2, 4,000 saves: Kotlin alone, and the SDK alone | No error, and 1 needless conflict in each |
| The promise check of restores, seed 1 | It failed at first, since the library could not add an entry to a list by its parent. It then passed, with 3,012 edits, 12 faults and 3 restores |
| The promise check of clashes, seed 1 | It failed at first: an edit that an admin has applied can be listed as rejected with no rejection, which Kotlin could not decode. The listing also waited for verdicts. It then passed, with 2,646 edits and 9 faults |
| Both promise checks again, after the second reading | Restores passed with 4,567 edits, 12 faults and 3 restores, and clashes with 825 edits and 12 faults |
| Seed 2 again: Kotlin alone, and the SDK alone | No error, and 1 needless conflict in each |
| Seed 1, 4,000 saves, with every client | **It fails,** with 2 silent losses and 2 needless conflicts. Each loss is a removal that [a kept change undid after a restore](bugs/kept-stray-undoes-a-waiting-removal.md). The removers used the SDK and Go, and one keeper used Kotlin. With no Kotlin user the other loss and both conflicts remain |
| Linux arm64, under `qemu-aarch64`, twice | A C program opened a device, made an edit and synced it. The second time another device read it, and the boundary's Go tests passed there too |
| Robolectric 4.16 with Android 14's classes | The example's worker sent an earlier launch's edit and its photo |

Nothing was built for Android, iOS or macOS. The Swift package plays the stories, but is not one of the harness's devices.

## What a second reading found

- **Text that is not Unicode was changed without a word.** Go's JSON decoder puts U+FFFD for a bad byte or half of a surrogate pair, so two ids could become one. Kotlin checked for that, but a host in C had no guard. The port now refuses it.
- **A save ignored most of its op.** One that said `delete`, or had an increment, was reported as saved. Neither library sends those, and the port now refuses them.
- **`respell` took quadratic time.** To put an item at the top of 3,000 took 3.1 s, and now takes 13 ms.
- **A whole number above 2^53 inside a `json` field is rounded,** as every number there is a double. The guide now says so. An `int` field refuses it.
- About 80 other odd requests gave an error or the right answer, and none panicked. They had huge numbers, deep nesting, NUL in ids, forged view tokens and bad queries.

## Speed and memory

These are from `make bench-tablet FLAGS='--clients kotlin,go --slowdown 1'`, on three cores that the node shared, while the machine's load was 70 to 250.
Kotlin has two runs of the small case and four of the large one, and Go has two of each. The JVM had the serial collector and a young generation of 8 MB.

| | Kotlin | Go | Target |
|---|---|---|---|
| Return to a page: 5,000 records, 2,000 pending, 2,000 missed | 265 to 290 ms | 202 to 255 ms | 300 ms |
| The same with 50,000 records and 20,000 missed | 0.78, 0.90, 1.25 and 1.45 s | 0.87 to 0.99 s | 1.3 s |
| Cold open to a sorted page, 50,000 records | 32 to 59 ms | 5 to 20 ms | 100 ms |
| The same with 2,000 pending | 123 to 180 ms | 89 to 90 ms | |
| A durable save | 2.1 to 4.3 ms | 1.0 to 1.1 ms | |
| Resident memory that the process has gained after that open | 33 to 35 MB | | 60 MB |
| With 2,000 pending | 57 to 63 MB | | 60 MB |
| After the large return | 76 to 107 MB | | 60 MB |

Before any of those, 0.3 to 0.6 s go on loading JNA, the 13 MB library and the classes, by a query in an empty file. The memory includes all that.

So memory misses its target during a return and a first download. The Go app holds 21 MB after that return and peaks at about 70 MB, so most of it is garbage that has not been given back.
`GOGC=40` took one return from 107 MB to 90, for 40% more CPU, and was not adopted. An open with a backlog spends about 80 ms in the Go client, before Kotlin does anything.
`find` with no limit took 2.9 s and 549 MB for 50,000 records, since each is held as JSON text, as a tree and as a data class.

### Where the memory goes

These are from `/proc/self/smaps` in the large return, on two cores at a load of about 40.

| Of what the process has gained | As the return ends | 3 s later, before | 3 s later, now |
|---|---|---|---|
| The library's own file, which the system can drop | 13 MB | 13 MB | 13 MB |
| The JVM's classes, compiler and heap, and Go's bookkeeping | 18 MB | 18 MB | 18 MB |
| Go's heap | 45 MB, of which 21 are live | About 45 MB | About 12 MB |
| bbolt's map of the store | 0 | 20 MB | 0 |
| **All, in three to six runs** | **76 to 84 MB** | **85 to 107 MB** | **40 to 45 MB** |

The wrong guess was that the figure at the end of a return is the worst. Packing follows it, and nothing gave that memory back.

| Change | What it gained by itself |
|---|---|
| Giving the heap back, a second after the last collection | From about 95 MB at rest to 63 |
| Dropping the map after every commit. It was dropped before bbolt wrote, which reads the neighbours of each page | From 63 MB to 43 |
| Copying a record's cells with room for the edit, and keeping half as many records decoded | A launch with 2,000 pending edits holds 10 MB and not 13, and the Go app's return peaks at 62 MB and not 73. These are single runs |
| *Lost:* letting the heap grow by 30% of what is live, and not 100% | 66 MB as the return ends, but 1.6 to 1.8 s against 1.35 to 1.4, and 55% more CPU |
| *Lost:* the same with a memory limit, which frees pages sooner; and with 15% | 59 to 64 MB in 1.75 to 1.85 s; and 62 to 63 MB in 2.2 to 2.6 s |
| *Lost:* waiting for each verdict on a new goroutine, whose stack is small | Nothing that could be measured |

The return's CPU is as before: 1.35 to 1.56 s against 1.40 to 1.51. At rest, a first download leaves 35 to 43 MB, and a launch with 2,000 pending edits 48 to 51.
**The target of 60 MB is still missed at the peak,** which is about 100 MB in a return and 80 to 120 in a first download. It is also missed after 2,000 saves in a row, with 65 to 69 MB, of which the JVM's allocator holds about 16 more than usual.
A collector cannot close that gap. Of the 21 MB that are live, 14 are the changed records and their index rows, which stay in memory until they are packed. They would have to be read back from their batches.
The return also allocates 470 MB, of which 190 are pages that are each read for one record.
