# The law of scopes, and scopes on a shared tablet

## One reader for a copy

The users of a tablet share its copy of a space, and a user used to become one of its readers at the first frame of her feed. With scopes that shows her the last user's records until her own download ends, or for ever if the link breaks.

| Option | Why not |
|---|---|
| A copy for each user | Every row, index and query is keyed by space. A crew that shares a whole space would also download it once each |
| Clear the copy at each sign-in | A technician who signs in again underground would have nothing |
| **A copy of a scope has one reader** | Chosen. She becomes that in the transaction that stores a Change or the last step of a download, or at CaughtUp |

The cost is that Ana has no records offline once Bo has synced his scope on her tablet. Her pending edits stay.

The mark in the cursor was not enough to tell that a copy is a scope. Damage and restores discard a cursor's time, and a supervisor's whole copy would then have been added to the scope's reader. So the list of readers has its own flag.

A scope's Change is right only for the very copy that the server knows of: a record that entered and left since is in neither of its lists. So the SDK reconnects if another process has moved the cursor.

## The law

A *world* is a cluster with a random line of four to six versions and random rules. Twenty histories run on it at once, each on a space of its own, since a cluster for each would take longer to start than to play.
A history has an office and four tablets, of both clients, which five users take turns on. It has five rounds of 24 steps. Nodes are killed during rounds. Between them the catalog changes, or a backup is restored.
Half the worlds make the server take its rare paths all the time, and a fifth leave it no room for bodies.

The judge filters what an admin reads over HTTP, and not an unfiltered device, so it also compares each client with the server. To know what was readable at a position, it folds the change feed at the rules' version.

Four long runs, as the judge was corrected, passed 236 worlds of 20 new histories, or 4,720 histories. The last run, with the law as it now is, passed all of its 42 worlds.
Eight worlds of the earlier runs failed. We read their stories, and put each down to a mistake of the law itself: see below. It has found no bug in the product. A world takes 30 to 60 s on a busy machine.
After the fixes of [the second reading](scopes-second-reading.md), 54 more worlds passed, or 1,080 histories. One of them, seed 930003, had first failed in the last way of the table below. The law had found none of the bugs that were fixed there.

### Planted bugs

`make scopes-planted` builds eight bugs into the product. Seven were found in the first world of four histories.
The eighth, an SDK that lets a scope have several readers, was missed in three: it needs Ana, then Bo with a sync, then Ana again, on one tablet. Users now return to their tablets on purpose, and it is usually found in the first world.
A later run on a very busy machine missed it in all three, and the next found it at once. A seed does not fix the timing of a play. So that story now also has a test of its own, for both clients.

### What it wrongly reported at first

| Finding | Cause |
|---|---|
| A rejected addition counts | The judge searched all of a rejected edit for values, and found another's in its base |
| A hidden field was overwritten; a way in | The edit was made under a part and sent after its user had been given the whole space. Only users who never have that are now judged so |
| A device is ahead of the server | After a restore, the server applied held edits between the judge's two reads. It now compares again if the log has moved |
| A play fails | The law drew rules that the server refuses, and erasures that a restore must ask an operator about |
| A way in | The judge took a write to the crew for a change of labels, under rules that do not match by crew |
| A user is shown another's scope | Her scope was equal to the last user's, so she was rightly sent nothing. What she holds once she has caught up now counts as hers, prices apart |
| A value that nobody wrote | The tap searched packed bytes too, where the start of one value can meet the end of another. It now looks at those only unpacked |
| A value in an HTTP answer | After three brief links, a Go tablet carried its socket by requests, and the tap reports any value there. By the story, the three values sent to the user whom we traced were in her scope. The proxies now break such requests |

### What it leaves out

- The labels of a job while it is deleted, since the change feed does not give them. Its values are then checked only for prices.
- A token that is renewed on an open connection, devices without WebSockets, files, and a job that passes its `until` with no edit to it.
- An erasure that a restore must repeat. If a note has left its job since the backup, the restore rightly asks an operator.
- Arrays whose items move between jobs, partitions and entities.
- A frame that is sent in parts and never finished cannot be unpacked, and is not read.
