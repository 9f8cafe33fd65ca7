# The size of the SDK's core

> **Partly replaced** in the second core. The SDK no longer has code for merging, so these sizes are out of date: see [the SDK on plain cells](sdk-on-plain-cells.md).

**The problem.** The core was 35 KB gzipped, and was allowed to grow to 60. Pages, parts, compression, the index, the shared tablet, merging and the new migration steps
took it to **77.7 KB at `2c7090b`, which misses the target.** With Brotli, which most servers offer, that was 69.0 KB. At `0deda9c` it is 79.8 KB, or 90.8 with the code for files, which is loaded on demand. Each option below was measured at `2c7090b`, with esbuild and gzip.

| Option | KB saved | |
|---|---|---|
| Name uploads and echoes by CRC-32, and drop SHA-256 | 2.8 | **Taken,** and already left out of the 77.7. [The link](link.md#names) says why it is safe |
| Compile without `useDefineForClassFields`, so that a field is not declared as well as assigned | 0.6 | **Taken** later, and measured then. It paid for [trimming bases](bases.md) |
| Shorten the names of private members, in a published bundle | 1.8 | gzip already removes most of their cost |
| Shorten every property name, as an upper bound | 5.0 | It would break the public interface and the stored rows |
| Remove the text of every error | 2.5 | Apps show these to people |
| Drop deflate, or zstd | 4.4, or 3.2 | A device can only write the first, and pages are in the second |
| Load collections that are made of other tables only if the app's version has one | 1.2 | Safe, since the app's own schema decides. But it adds a second way to open a database, for a fourteenth of what is needed |
| Load the expression interpreter only when a lens needs it | 6.3 | A migration that needs it can arrive at any time, just before the device goes offline for a week. Fernhollow needs it from the start |
| Load the code that syncs with `import()` | 21.7 | See below |

The first draft of this entry also measured putting forms, restored edits, repair and the background indexer behind imports. That saved 2.3 KB, and an app that forgot one would lose work or freeze.

**Only the last option reaches the target,** with a first chunk of 56.0 KB. It looks safe: a device that can sync is online, and so can fetch the code. We rejected it for two reasons.

- Every app would fetch the other 22 KB a moment later. The bytes would leave the count and not the link.
- **A browser does not try a failed `import()` again.** We served a module from a server that dropped the first request. Chromium 147 then failed every later `import()` of it, without
  making a request. At a tunnel mouth, where connections last 5 s, a tablet could open, take a day's edits, and never sync until the page was reloaded. A library cannot retry under another URL, because the app's bundler chooses it.

**The choice** was to miss the target and say so. All the safe options together would leave about 75 KB. What an app can do without is behind its own import: each storage, encryption, TanStack DB,
React Native and the tools for tests. A test keeps the core from growing unnoticed.

## The code for files

It was at first behind an `import()`, which has the same fault: one dropped request disabled `db.files` until the page was reloaded, and a tablet that went offline early had no chunk to load. So it is now imported statically.
**The package as an app imports it is 88.8 KB gzipped.** An app with no files can import `/core`, which is 79.8 KB. The generated schema could have imported the code only where a field needs it, but a schema could then
no longer be loaded from outside the app's own folder. An option of `open` would have left the default broken.

## Paying only for the steps that a catalog uses

We looked again when the core had reached 82.2 KB. To find the most that loading steps on demand could save, we bundled it with their modules left out.

| Left out | KB saved | The core |
|---|---|---|
| The expression interpreter | 9.0 | 73.2 |
| That, and composites, formulas and all merging | 14.1 | 68.1 |
| Those, and lists, decimals and timestamps | 16.2 | 66.0 |

**So even an app that uses no step at all would miss 60 KB.** The rest is syncing, storing, querying and editing, which every app needs.

We did not take the 9 KB either. The chunk would be fetched when a migration first needs it, which is usually just after a new release. But a release often removes the chunks of the one before from
the app's server. An old app in an open tab would then ask for a file that has gone, and could not run the migration. That is the very case that Shapeshift exists for. An app could avoid it by fetching every chunk
at once, and would then save nothing. This was reasoned, and not built.

A search for dead code with knip found a few needless exports and nothing to delete. Three copies of a binary search and three of an order on text became one each.
