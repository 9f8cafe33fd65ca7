# A console with no build step

## The problem

Every node must serve the console from its binary. `make build` and `go install` have only Go, so whatever a browser
gets has to be in the repository as it is. The page also holds an admin's token while it shows what any device wrote.

## Options

Only the last was built. The others were ruled out by reasoning.

| Option | Why not |
|---|---|
| React and Vite, with the bundle committed | A minified file that nobody reviews, in the page that holds the token, and that can drift from its source. |
| The same, built by `make` | `go install` would give a binary with no console. |
| esbuild's Go API, at start-up | A compiler in every node, and the framework still has to be vendored. |
| Go templates, rendered by the node | A second way in, with cookies and forged requests to think of, beside an API whose access is already tested. Plots need script anyway. |
| **Plain ES modules, embedded as written** | Chosen: 30 files, 101 KB, no dependency. JSDoc and `tsc` keep strict types. |

Doing without a framework is cheap because the console keeps almost no state. A visit builds a page from its address,
and a change to the catalog is followed by another visit. The price is that a redraw replaces elements, which would
take a selection from under the reader, so the cluster page redraws only when its answer changes.

One function makes every element and can only make text, so the policy can switch off HTML parsing altogether with
Trusted Types. A test assigns `innerHTML` and expects the throw.

## Lining up a record's versions

Rows by field name would scatter `address`, `street` and `site.street` over three rows that are mostly blank. The
catalog already says which slots each lens consumes and introduces, so a union-find over those gives each lineage one
row, for any schema. The console runs no lens: each column is a read from a node, and so is what an app would get.

That failed for retired versions, whose reads get 426. Yet the version that an operator most wants to look through
may be the one just retired. So an admin may add `retired=true`. It is not the default for admins, since with auth off
everybody is one, and a retired app would never be refused.

## Finding a space

Nodes list spaces by shard, and have no search. Rather than add one, the console reads the whole list, 10,000 to a
page, and draws the first 100 that match. With 18,000 real spaces on 128 shards and three local nodes, the page was
ready in 397, 428 and 507 ms from a blank tab (a busy shared machine). It stops at 100,000 spaces; a cluster that
large needs a search in the API.

## Wrong first

- **Every page began by reading the catalog.** That read needs a quorum, so the cluster page would have been blank just
  when it was wanted. Now each page asks for what it shows. With two of three nodes killed, the cluster page showed
  "Leaderless, 1 of 3" in 213 ms, while the versions page took 10.5 s to get its error.
- **Connections and feeds catching up shared a plot.** On an axis that reaches 180,000 connections, a few hundred feeds
  would be a flat line. Each now has its own.
- **Versions took their colours from the whole wheel.** In the screenshots the healthy version 5 was red and the bad
  version 6 was green. They now stay between teal and purple.
