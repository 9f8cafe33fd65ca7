# The long checks, run again

CI ran only `make test`. So we ran each long check once on 677779cf, with seed 1, on a busy machine. Seven targets failed.

| Check | What it showed | Cause | What was done |
|---|---|---|---|
| `audit-second` and `audit-third` | A device lacked words of a text | [A bug that a fix had caused](bugs/word-vanishes-under-pending-writes.md) | The product was fixed, and the probe is unchanged |
| `promises-3` and `promises-hardware` | A needless conflict | A winner's notice does not name the other crew's loser, so the checker did not find its conflict | It matches by positions, and any name that is given must be right. It now also requires each side to be told if it follows the space to which it wrote |
| `promises-clashes-3` | Two needless conflicts | They looked like rival words, which are now a conflict | It allows a conflict only between authors who replaced the same word, and requires one if both replacements stand |
| `planted-bugs` | `no-repair` was not caught, in four runs here and one on release 0.2 | Its run of 20 s seems to have no race on a sum behind the wrong lens | Its run has 24 faults instead of 6, and caught it five times |
| `audit`, the long download | The device was sent 56 to 62 MB against a limit of 60, by the nodes of either release | The probe disconnected a device that had yet to take in what it had received. After a pause it was sent 41 MB | It waits until the device has taken in four fifths. The limit is unchanged |
| `audit`, steered devices | A wait ran out | Not traced. All probes ran at once on overloaded cores, and it passed alone in 60 s | Three probes run at a time |

`make test-slow` now runs these checks side by side. Its first run showed three that had to follow new rules:

- The check of clashes allows a conflict over a lowered sum if its author had not seen a colleague lower it too.
- The drill of `cluster abandon` has no file store and goes on with a device's token, so it gives `--keep-tokens`.
- The probe of churn erases in a restored cluster to which no device comes, so it gives `now` there.

`TestADamagedNoteDoesNotCloseARecoveredCluster` failed once in CI, since a fresh token was refused as revoked. It passed 192 further runs. We infer that the token was signed in the second that the revocation covers, so the test now signs anew until that has passed. [A third reading](changed-tests-third-reading.md) agreed, and found the wait longer than it needs to be.

One probe of the first audit also gave up waiting for a request of 40 MB, with a load of over 100 on 32 cores. That was not traced.

## Checks that were made stricter

- **The judge of the fault suite and the fleet** only counted a raced field that no narrow rule covered. Each piece that an author adds to such a field must now stay, unless somebody who had it changes the field, or its author loses a conflict. What still cannot be judged fails the run. The rule first raised false alarms in the fleet's test, in 5 of about 120 runs, since a conflict over an array can name its author's earlier edit. Such a conflict now counts if its lost side has the pieces. [A third reading](changed-tests-third-reading.md) found that right, and a little looser.
- **The check of ordinary use** took a conflict under another job for the same one. It now does so only if an item of that job has been moved, or one listing names no job.
- **The first audit** counted the items of a merged array, and now checks their order too.
- **The HTTP tests** asked again whenever the caller owed time, which could hide overcharging. Such a refusal now fails a test whose requests have taken less than 2 s.
- **The second audit's checker** is tested on a fresh recording, and one case needed an addition of 20 by one device. Any device's will now do.

## Four more that were weak

- **The fault suite requires notices.** A device that does not follow a record's space must list each of its open conflicts there, by the positions of the two sides.
- **It accepts `id_taken` for a move** only if the id of one of that job's children has been created through two spaces.
- **The check of ordinary use requires a conflict for a delete that hides a permit,** from the first deleter, outside a restore. With the dispatcher's conflicts taken out of one recorded season, it found 3 untold losers where it had found none.
- **A recent `keep` is grounds for a conflict only if its user is one of the two sides.** With both changes, seed 95001 has no error and 8 needless conflicts in 20,096 saves.

## A rival word that is typed in two edits

`promises-clashes-5` called one conflict needless, in episode 483 of seed 1. One person had cut "pump" and typed other words there in further edits, while another replaced "pump". Those are rival words, but the check knew only rivals that one edit makes. It now allows the conflict if the loser cut the same word, and one of her words stands next to the replacement. It does not require it.

## The children of an unanswered erasure

The seeded check of the upgrade failed once with seed 5, on busy cores. Each of the two clusters listed one id as erased that the other did not, and both ids were their writers' last steps. The data was not kept, so the cause is reasoned: a child's create and its parent's erasure both had no answer, and either may have reached the log first. The check already left out the records of an unanswered request, but it knew an erased child only by its own id. It now leaves out that entry if the parent's erasure had no answer, and prints the unanswered requests.
