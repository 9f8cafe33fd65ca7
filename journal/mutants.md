# Mutants: which wrong code would the tests let through?

**The problem.** The lens core and the verdict path decide whether an edit is kept. Coverage says that a test ran a line, and not that it would notice if the line were wrong.

**The method.** [`lab/mutants`](../lab/mutants/main.go) makes one small change at a time, such as `<` to `<=`, a dropped `!` or a dropped statement, and runs the tests. We wrote it because the tests of one package
often lie in another, and because Go's overlays let it leave the files alone. All 2,704 possible changes would take about a day of CPU, so we took a random sample, with seed 1, just before `abc6b5e`.

| Code | Possible | Tried, and compiled | Survived | Survive the new tests |
|---|---|---|---|---|
| `model/threeway`, with its own tests and those of `model/lens` | 355 | 56 | 6 | 0 |
| `model/lens` | 1,749 | 85 | 27 | 12 |
| The verdict path: `decide.go` in `internal/shard/space`, with `again`, `append`, `quota`, `races`, `rejections`, `rows` and `standing` | 600 | 78 | 20 | 10 |

Only the package's own tests ran. Those of the HTTP API, the simulator, the fault suite and the comparison with TypeScript would catch some more. A run that timed out counted as caught, and the machine was busy, so a few may be
miscounted. The tool now counts those apart.

**What it found.** No survivor was a bug, but several were rules that their package never tested. We added 15 small tests and extended two. The worst gaps were these:

- A late edit could take a record of the new space, once the verdict `forbidden` was dropped.
- An edit could be decided ahead of its writer's late ones.
- A move could scramble the order of a list.
- A full record could reject an edit that there was no room to keep, or grow past its quota by adopting items.
- An op's list of the edits that it follows could stop after the first.

**What is left.** In the verdict path, five change only a cache, a step's size or what is kept on disk, and four are at an exact boundary or need a state that we did not set up. One concerns a record's size in a schema with several lists.
In `model/lens`, nine are in the code for parts, composites, tracing and text joins. Three are in contests, and show only with lenses that fail or with a chain of rules. We did not check that other packages catch these.

A survival rate of a quarter in the sample suggests that some hundreds of the untried changes would survive too.
