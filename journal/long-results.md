# A list of every record

**The problem.** With 50,000 records, no block of the main thread may pass 100 ms. A `list` with no limit took 470 to 760 ms, and the return from two weeks away
took up to 135 ms on SQLite. A profile of the list gave 400 ms to making *documents*, the objects that the app reads, at 8 µs each, and 60 ms to the sort. No tuning makes that a fifth of what it is, and `list` must stay synchronous.

## The options

| Option | | |
|---|---|---|
| Make every document before `open` resolves | Every app would take three times as long to open, and hold every document, for a query that few make | Reasoned |
| Do that only if the last launch listed everything | The first such launch still blocks | Reasoned |
| Return a Proxy | It is free to make, but `structuredClone` and `postMessage` refuse one, so an app would break when its data grew | Reasoned |
| **Return a real array whose items are getters** | 46 ms to make with `Object.defineProperty`, and 32 ms with `__defineGetter__` on a filled array. A pass over it costs 8 ms | Measured, and chosen |

[An earlier entry](device-index.md#what-else-was-considered) rejected a lazy array because each would have to keep the lenses, edits and chunks of its moment. That is not needed if the store
does not change until the array is full. So the array's remaining documents are made in the background, a few milliseconds at a time, and a commit waits for that before it changes the rows. A change that cannot wait, such as the user's own edit or another tab's commit,
finishes the work on the spot. So the worst case is the old block, in the half second after such a list.

Making the getters leaves no time, within the 100 ms, for a sort of 60 ms. So the matches are sorted by a quicksort that divides only the stretch which holds the item that is wanted. Live queries now use it too, in place of sorted runs and one long merge.

A getter cannot leave out a record that turns out to be damaged, so all checksums must be known first. That took 16 ms within the list, and is now done in slices at every launch. **It makes a cold open
slower,** by about 30 to 50 ms of CPU on a busy machine, and by an unmeasured amount on Hermes. In return, damage is found while the device may still be online.

## The return

We logged what ran in each long gap between timers.

| Cause | Change |
|---|---|
| The store and the indexer each took a slice in the same task | Paused work resumes one piece to a task |
| In Node, all the messages of one read were unpacked together: 50 ms | One message to a task, as in a browser |
| A push of 2,000 edits took 77 ms to build, and its verdicts 75 ms to store | A push has at most 1,024 |
| A live query ran again after every batch: 230 to 390 ms in all | While the device catches up, queries rest for nine times as long as they took. That left 130 ms |
| V8 gave each `{ ...edit, through }` a hidden class of its own, or so we infer: scans of the queue took 106 ms | `Object.assign`, and 15 ms |

One idea failed. Live queries were first told to wait while the device's inbox held many edits. They ran as often as before, probably because the inbox is seldom long: the server sends only as fast as the device answers.

## The result

On a quiet machine, on SQLite, three runs of `9355019` and of `aec47f7`. The longest block, in milliseconds:

| | Before | After |
|---|---|---|
| List every record, and show 50 | 469, 521, 488 | 79, **110**, 88 |
| List every record, and read each at once | 530, 538, 501 | **616, 780, 864** |
| The return | 92, 104, 100 | 80, 83, 77 |

The later code ran after Chromium against the same server, so its records had more history, and the total times of the two are not comparable. Run side by side on a busy machine, the return took 2.1 to 2.5 s before and 2.0 to
2.4 s after: **no faster.** What is left of its profile is flat. Of 2.3 s, decoding and encoding records take 0.33, indexing them 0.33, SQLite 0.24 and garbage collection 0.18.

An app that reads every record got slower, because it asks for them in sorted order, which misses the processor's cache. So once it has asked for 2,048, the rest are now made in the order of their chunks.
That change and the sliced sort for live queries came after these runs, and have been timed only on a machine too busy to show their effect. There, at a load of 160 to 220, the list blocked for 80 and 84 ms in Chromium, and for 120 and 166 ms on SQLite.
