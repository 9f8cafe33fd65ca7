# The size of the SDK

## The problem

The core should be 90 KB gzipped. Release 0.1 had 145. Merging on the server alone brought the second core to 108.9 KB, under a guard of 110, with three features still to come.
**This work gained 4.0 KB, and the target is missed.** New features then used all of that: the fallback from WebSockets and `syncOnce` alone take 2.9 KB.

Every figure is `core.ts` bundled and minified by esbuild, and gzipped at the default level, without the converter for stores of release 0.1, which is loaded on demand.

## Where the bytes are

Each row is what the bundle of 108,880 bytes lost when that part was left out.

| Part | Bytes | Why it stays |
|---|---|---|
| Expressions | 9,650 | An old app evaluates the lenses of migrations that were written after it was built. So `shapeshift gen` cannot leave out the functions that today's schema does not use |
| Lenses on items | 4,740 | Likewise |
| fflate | 4,520 | Hermes has no `CompressionStream`, and a browser's cannot end a block between columns |
| fzstd | 3,270 | Downloads are packed with zstd, which no platform's streams can be relied on to read |
| Erasure | 1,830 | It must work offline |
| fractional-indexing | 1,120 | Our own copy would save only part of that |
| Most plain messages of errors | 950 | They are worth more than that |

We expected one or two fat parts, and there are none. Without any of the three libraries the core would still have 100 KB. The rest is about 130 files, of which the largest has 7.5 KB before gzip.

## What we tried

| Change, by itself | Bytes | |
|---|---|---|
| Shorten every property's name | 101,530 | Only a bound: it breaks the API, stored rows and built-in objects |
| Shorten private names that no type or literal shares, across the bundle | 107,280 | Common names such as `store` and `rows` have to stay |
| The same for all members of classes | 106,460 | Nothing proves that a name is not also a built-in's or a library's |
| **Shorten private names, class by class** | **105,890** | Chosen |
| The last two together | 104,810 | 1 KB more, for that risk |
| Minify again with Oxc | 104,640 | The minifier is the app's choice. Minifying ahead of it does not last: esbuild then gives 109,340 |

Class by class beats the whole bundle because every class then uses the same few letters, which gzip likes, and because a name can be private in one class and public in another.
It is safe without types, since TypeScript allows a private member to be named only inside its class. A name that the class also reads from anything but `this` is left alone.
`#names` would need no build step, but Babel compiles each use into a call for Hermes. We did not measure that.

When the core had grown to 110,560, two smaller steps followed. Writing out each module's numeric constants gained 530 bytes by itself. Renaming the methods whose names
occur in no interface, object, string or library's types gained 380. Sorting the modules by folder, for gzip's window, gained nothing.

At 109,992 the guard stood in the way of every fix. We looked for dead code and duplicates, and found two unused members and a dozen repeated lines, which gzip had already made nearly free.
So the build took these further steps, which are listed in the order in which they were measured:

| Step | Bytes gained |
|---|---|
| Members that share no class get the same letter, and fields are renamed too. All that is stored has an interface, and so keeps its names | 660 |
| Private names in the order of first use, so that constructors begin alike. By frequency it lost 30 | 100 |
| Constants that are declared together, as in `const [A, B] = [1, 2]` | 290 |
| Functions and classes become constants, unless they run while their module loads | 540 |
| Constants across modules, and reserving only the names that types declare | 250 |

To write out constant strings gained nothing. Terser on each module would gain another 430, but leaves the published files unreadable.

The cost is that a stack trace shows an internal method by its short name. Its file and line are still right. The SDK's own tests run on the source, and the checkers run on the built files.

Closing [the known bugs of release 0.3](known-bugs/README.md) took the core to 122,246 bytes, although the matching of removed items left it. Notes of earlier saves, edits that linger and the rule for retries came in. We raised the guard from 122,000 to 124,000, and saved nothing to make up for it.
[Telling two equal forms apart](equal-forms.md) took it about 250 bytes past that, and the guard is now 125,000.
[Dialling](dialling.md) cost 220 more, and took the guard to 125,500.

[A quick return](a-quick-return.md) added about 2,400 bytes, and won back 2,000 by loading three things on demand: starting again after a restore, asking for a move, and choosing the edits to retry when access returns.
Each is wanted just after a server has answered, and if its chunk cannot be fetched nothing is lost. Erasure stayed in, since it is far more common than a restore, and sync could not go on without it.
[Other shapes of a return](shapes-of-a-return.md) added about 300 bytes, and won back 200 by moving the rest of those three into the chunk.
Short names for the members of interfaces that are never stored gained only 356 bytes, and no type check could prove them safe. That step is in the commit "Shorten the names of inner interfaces".

[Sums and joins](sums-and-joins.md) are added by the main entry, and take about 3,400 bytes there. The core pays about 80 for `in` and one refusal. A private member that its class also reads from something other than `this` now gets a
short name like a shared one, which won back 110. More letters for the shared names gained nothing by themselves.

## What would reach 90

Not built: loading the connection, the wire format and the compressors on demand would take roughly a quarter off the first file. But every app needs them a moment later, so nobody would download less,
and a browser never repeats an `import()` that has failed: a tablet that started underground would not sync until it was reloaded. That would meet the figure and harm users.

An honest 90 needs a feature to go. The largest is to translate newer versions' edits on the server, so that a device needs only the expressions of its own bundle.

[Going back to the same node](homing.md) took the core to 128,807 bytes, and the guard to 129,000. It is needed before the first connection, so it cannot be loaded on demand.

[Keeping the test socket and dialling the spare](a-lost-zone.md) cost about 230 bytes, and took the guard from 133,900 to 134,200.
