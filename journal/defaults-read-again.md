# A second reading of the defaults

A model that had made none of [the earlier fixes](safe-defaults.md) read all 28 pages of `docs/`, the READMEs of `js/client`, `js/react` and `deploy`, and the help of all 59 commands.
At each warning and each safety option it asked what happens to somebody who has not read that sentence. It then made the fixes below, which nobody else has checked.

## Fixed

| The default | Now | What else was weighed |
|---|---|---|
| A misspelt variable was ignored, so `SHAPESHIFT_RETENSION` kept 90 days | One that resembles a setting which is not given stops the command. A node names any other | To refuse every unknown one would stop a node for an image's `SHAPESHIFT_VERSION`, or for a later release's setting. Kubernetes' variables are told by their form, since a Service `shapeshift-files` looks like `FILES` |
| `serve --migrations` published a lens that loses data, with a line in the log | It needs `--allow-loss`. `dev` still only warns | To go by loopback would miss a node behind a local proxy |
| A rule that was raised past a filter or a removed list stopped guarding what old apps write there | It is refused until those versions are retired | |
| An import took a time with no zone for UTC | It stops, and asks for `--time-zone` | The machine's zone is another guess |
| HTTP ignored an unknown member of a body, such as `cut_off` or `only_new` | 400 | |
| The dashes below a database client's header became a record | They are left out | |
| With our recipe for nginx, a feed that broke off looked complete | The recipe uses HTTP/1.1. With the node killed, curl exits with 18, and no longer 0 | |

## Not fixed

- **A backup of release 0.1 brings back tokens that were revoked after it,** unless `--since` is given. Commit `293a3f41` revoked every token there too, and was taken back. A script that restores such a backup as 0.1 documented, and goes on with the tokens that it has, must keep working, and the check of what 0.1 stored is such a script.
- **A quantity in an array's items cannot be a sum,** even once they are extracted. Each of three ways to ask for it is refused, so nothing is lost. A sum needs its own rules for increments, retries, rejected bases, restores and units, and arrays have a separate resolver with none of those. Just to add differences there would count some twice.
- **A scripted restore from backups alone undoes later erasures,** says so, and exits with 0. [Nothing can know of them](outliving-a-restore.md), and to fail would stop every such script in a disaster.
- **An import without `--upsert` names the rows that differ, and exits with 0.** [It cannot tell a changed file from an edited record](imports.md).

## Read, and left as it is

| Warning | Why |
|---|---|
| `--no-auth`, `--peer-insecure`, `--found`, `--keep-tokens`, `--accept-data-loss`, an `http` URL for keys, a pattern such as `acme*` | Somebody has to type each |
| Devices have no TLS by default | A node cannot tell whether a proxy provides it |
| The old crew can edit a record that has moved | Otherwise their offline work would be rejected |
| `update(id, values)` with a whole form undoes a colleague's change | The call does not say what the form had shown |
| Every disk is an old copy, or a single node's old disk starts without seeds | [A node cannot know](alone-at-the-start.md) |
| `synced()` does not wait for files; a cluster has no file store | The device keeps them |

## New inputs

These were given to a real node. All but the two that are marked gave the right records, or an error that named the cause.

| Kind | Inputs |
|---|---|
| CSV | Two equal rows with no id, an open quote, ragged rows, an id of `1.23457E+15`, ids that differ by a space, `€12`, a serial date and a zero date, a time in a date, a final Ctrl-Z, psql's footer, sqlcmd's underline (**wrong**) |
| NDJSON | A repeated key, an id past 2^53, two objects on a line |
| Migrations and rules | `01234`, a second document, a repeated key, `on: []`, an empty `rules:` |
| HTTP | A long integer with an exponent, a misspelt `base`, a misspelt `cutOff` (**wrong**) |
| Tokens | A scope that only ends in `shapeshift:admin`, another audience, a second `keygen` over the first |

No new input was tried for PgBouncer, Expo, steering, founding, the file store's owner or the screens.

## Changed tests

| Test | Before | Now |
|---|---|---|
| Three files and one query with times, in the two `import_test.go` | They were read as UTC | They give `--time-zone UTC`, and expect the same. A new case covers the default |
