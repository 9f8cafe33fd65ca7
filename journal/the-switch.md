# The second core

This folder and [`js/next`](../js/next) hold the core that will replace release 0.1's. A device reports what its user changed and had seen, the shard's leader merges that once,
and everybody else installs plain cells. Items, records and ops have identities from birth, so the server does not guess which one was meant.
[The journal](../journal/why-patching-failed.md) says why it was rebuilt.

It runs, and is not released: `make build` and `make sdk` still give the first core. Its formats may still change, so keep no data in it.

    make build-next sdk-next    # bin/shapeshift-next, which has the same commands, and js/next/dist
    make demo-next              # the Fernhollow story on three nodes
    make ordinary-next          # the check of ordinary use
    lab/bench/storm.sh bin/shapeshift-next small-storm

Each package and page is at the path that it will have once this folder is moved to the root. What is not here, such as replication and the migration compiler, is shared by both cores.

| Page | |
|---|---|
| [Known issues](docs/known-issues.md) | The open bugs, by symptom |
| [The specification](spec/README.md) | What a device does, what the server decides, and the protocol |
| [The SDK](docs/sdk.md), [HTTP](docs/http.md), [the cookbook](docs/cookbook.md) | For app developers |
| [Moves](docs/moves.md), [backups](docs/backups.md), [files](docs/files.md), [erasure](docs/erasure.md), [storage](docs/storage.md), [upgrading from 0.1](docs/upgrading.md) | For operators |
| [The fleet](docs/fleet.md) | The load generator and its judge |

## Measured

These are three runs each of `lab/bench/storm.sh`, on three nodes of one quiet machine with 32 AMD EPYC cores. Every edit was checked, and no run had a violation.
The small storm was timed in turn with release 0.1, with six cores for the nodes and `--set checks.history_records=0`. The hot crews had twelve.

| | Release 0.1 | This core | Target |
|---|---|---|---|
| `small-storm`: the servers' CPU, with folding paid | 46.1, 46.6, 49.6 s | 39.9, 40.4, 41.1 s | 0.6 of release 0.1's |
| `small-storm`: p99 time to synced | 146, 163, 164 ms | 184, 186, 229 ms | |
| `hot-crew`: p99 time to synced | Not run | 3.1, 3.4, 3.8 s | 3 s |
| `hot-crew-merging`: the same | Not run | 12.2, 12.5, 15.5 s | 3 s |

## What the switch still needs

1. **Decide on differences, before the protocol freezes.** A write to an array carries the whole array, and a merge of text logs the whole text. Those cause the two worst figures for devices and for hot spaces.
2. **Convert devices' stores of release 0.1,** in the SDK and the Go client. Both refuse one today, and leave it untouched. The server's upgrade exists, and [its gaps](../journal/converting-release-0.1.md) are listed.
3. **Play each of the first core's [known issues](../README.md#known-issues) here,** and close this core's own.
4. **Move the lab onto this core:** `lab/faults`, `lab/promises`, `lab/audit`, `lab/bugs`, `lab/bench/node`, the simulator's `-moves`, and `fleet check` and `fleet faults`. `lab/history/reference` restates the first specification, and is retired with it.
5. **Port the remaining tests:** `internal/node/{operations,drills_linux}_test.go`, the SDK's `engines`, and the command-line scripts. React, the console and the examples have not yet run on this core.
   The journal's `changed-*.md` pages list the tests that were changed or left out.
   Two fixes of the first core are not here yet: `internal/edge/api/parameters.go`, and counting a device once in `internal/edge/presence/census.go`.
6. **Freeze the old packages** that `internal/release01` uses under that folder, delete the rest, and move this folder to the root and `js/next` to `js/client`. Then:
   - `cli.MainWith`, `cmd/shapeshift/main.go` here, `localtest.NextBinary`, the `-next` targets and `model/lens/released_test.go` go.
   - `internal/edge/api/model/{space,review}.go` here replace the shared ones, and `shared.go` goes.
   - `dev` can again rewrite a version that it has published, which needs this core's backups. `cluster salvage` and `version` still read the first core's commands and format numbers.
7. **Write the changelog's steps for users,** from the journal's `changed-*.md` pages.
