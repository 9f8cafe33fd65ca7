# A Go form that outlasts an amendment lists a needless edit

**Who found it.** [An independent check of release 0.4](../independent-check-of-release-04.md#smaller-findings), by a model, saw such a listing once in 6,004 saves, and did not trace it. Another model met six in season 70005.1 of ordinary use, and a third traced those.

**How it shows.** A Go or Kotlin app saves a form, and the save is applied. The device also lists an edit as `invalid`, with "a save from this Base has changed the record". That edit would take back a colleague's change to a field that the user never touched. Nothing is lost unless she retries it.
`make ordinary SEED=70005 SAVES=5000` has six in every run, from three saves. That is 11.9 in 10,000, against a limit of 10, so it fails. See [the script](../../lab/open/scopes/go-form-that-outlasts-an-amendment-lists-a-needless-edit.mjs), and [the replay](../../lab/open/replays/go-device-lists-a-needless-edit.mjs) of that season.

**The cause.** The device is wrong, and the judge is right: the workload never saves twice from one form. Four things must meet, and the script has each.

1. The device has saved a form of the record on an earlier version of the app, and still keeps that edit.
2. After the upgrade, a new form is opened, and then an amendment changes how the record reads. No view that the device remembers now agrees with the form's Base.
3. So the form might be one that the upgrade has converted, whose digest no note has. `forgottenAt`, in `model/pending/notes.go`, then counts the old save's writer as forgotten, whichever field that save changed.
4. A colleague changes a text or an array. For such a field, `MayHoldWorkOf` asks only whether the writer has any op on the record. So the colleague's change may be the form's own, and the unchanged field may take it back.

In all three crews, a stale form was saved after an upgrade and an amendment. For the one with a Go device, a build that printed its reasons showed no view, one forgotten writer, and an old note that named only `status`. What it withheld was about `notes` and `steps`.

**Since when.** The script passes on release 0.4, so the bug is new in 0.5. The rule of step 3 came with "Judge a form's saves by their notes alone". The script fails at a61c5d203 too, and the season has the same six with that commit's server and Go device, so the fixes since then are not the cause. The Kotlin devices of that run were not rebuilt.

**A wrong guess.** We first took it for two forms with one Base, for which the judge would lack a rule.

**Why it is open.** The doubt keeps a converted form from adding its words or items twice, which is worse. A fix could match a Base against a view as the lenses of its own time showed it. Or it could ask whether the old edit's ops can change the field, as `MayChange` does for held edits. Neither could be tested well enough before the release, so neither was tried.
