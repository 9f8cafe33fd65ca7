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

## Where nothing can know

That reading left four defaults as they were. A third model took them up, and found that in three of them some of the information did exist. Nobody else has checked its changes.

| The default | What knew | Now |
|---|---|---|
| A backup of 0.1 brought back tokens that were revoked later | Later backups of 0.1, which were passed over beside it and refused by `--since` | Their revocations are read, and the latest sound one is converted for its erasures |
| A scripted restore undid later erasures | The list that the guide says to keep beside the backups | Each line names its cluster, and a restore applies it. To go by the file's name could erase by another cluster's list |
| An import left out changed rows, and exited with 0 | The record's history, where an import's writes have names of their own | It fails unless imports last wrote the row's values. To fail on every difference would break a second run after edits, which 0.1 promised |
| `--since` took any data directory for the whole list of revocations, even the new node's | Such a directory has none | It counts only if it has some, and all that are known. A cluster that never revoked anything pays with a sign-in. A node that died before the last revocation still passes |

**Tokens.** Take two clusters of 0.1 with the same last backup. One then revokes Bo, and both are lost. The restore gets the same bytes and Bo shows the same token, so it is accepted in both or in neither.
The check of what 0.1 stored requires that a token from 2020, of a subject whom the backup has never seen, works after the plain command. So no rule by age or by known subjects meets both needs. Commit `293a3f41` revoked every token, and was taken back.
To read data directories that happen to lie beside the backup would pass that check, but only because of how its fixture is laid out.

**Erasures.** [The same argument holds](outliving-a-restore.md#what-no-design-can-do). A script could be made to fail until it gives a flag. That erases nothing more, and stops every script that follows the guide of 0.1, so it was not done.

**A quantity in an array's items cannot be a sum.** A sum needs its own rules for increments, retries, rejected bases, restores and units, and the resolver of arrays has none of those.
The migration is refused with what to do instead, `increment` is refused, and different figures are a conflict. Two people who each type 4 over 3 agree, as in any field that is no sum, although each may have meant one more.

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

The third model tried the other kinds. Each input gave the right result or named the cause, unless it is marked.

| Kind | Inputs |
|---|---|
| PgBouncer | A pool of one, statement mode, session mode, two sessions (**the sink stalled in silence**; fixed), short idle and server lifetimes, a kill of the pooler, two sinks |
| Expo, by a stand-in on real SQLite | A first open during the app's write, an exclusive transaction, a save awaited inside the app's transaction (refused), an open read, `VACUUM`, a change of journal mode, `ALTER TABLE`, two instances |
| Steering behind nginx, three nodes | The recipe, a passed `Host` and `--steer`, each with and without TLS. Nodes with no auth refuse the recipe's `Host`, which the guide now says |
| Files through the recipe, with TLS | 0 bytes to 20 MB, with nginx killed during the last. One HTTP request of 3 MB gets 413, which the guide now says |
| Founding | Only `lost+found`, two permits, a permit for a used directory, only the label left, a wiped disk, four values of `SHAPESHIFT_FOUND`, a name in another case or none, loopback with a public URL (**it founds**, as any node on loopback does) |
| The file store's owner | A symbolic link, `..`, files with no mark, a folder inside the store, `.DS_Store` and `Thumbs.db`, a member on a copy of the store (wrong, and [since fixed](safe-defaults.md#a-copy-of-the-store)) |
| The app, in Chromium | Full-width digits, `0x10`, `−5`, `1 000`, 20 digits, an emptied required field, markup, an empty photo. Text in a field that has not been left does not outlive a reload |
| The console, in Chromium | Ids with `/`, `%#?&`, `..` and emoji; searches for `&`, `<`, accents, a quotation mark or a backslash (**the match was not shown**; fixed), and a space in another case (**none found**; fixed) |

A mark cannot tell a store from its copy. Each node would have to prove at every start that others see a new object of its own. That was not built: uploads would then wait for peers after each restart, and two nodes on the copy would vouch for each other.

## Changed tests

| Test | Before | Now |
|---|---|---|
| Three files and one query with times, in the two `import_test.go` | They were read as UTC | They give `--time-zone UTC`, and expect the same. A new case covers the default |
| `TestAnUpsertChangesWhatDiffersAndNothingElse` | Changed rows without `--upsert` exited with 0 | They fail, with the same notice |
| `errors-steps`: a sum on an extracted item | The general error about items | An error about merge rules. A new case keeps the general one |
| Two tests of `erase again` in `internal/node` | Their list lay beside the backup | It lies elsewhere, since a restore would now apply it. They expect the same |
| `TestANodeOnACopyOfTheStoreDoesNotPassWhileOthersUseTheOriginal` | It was a known bug, and either node could have been refused | The node on the copy must be refused, and the others must pass |

A model that wrote none of these has read the last four, and finds each at least as strict. No test had a restore find a list that spares a child, so `TestErasingAgainTakesNoChildThatTheListLacks` now does.
