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
| Linux arm64, under `qemu-aarch64`, once | A C program opened a device, made an edit and synced it |

Nothing was built for Android, iOS or macOS, and nothing ran under Robolectric. The Swift package plays the stories, but is not one of the harness's devices.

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
