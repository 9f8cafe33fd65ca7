# In Go, a form that showed a dismissed edit conflicts with a write that its user had seen

**No longer open.** This entry describes release 0.1. See [the outcome on the second core](../known-issues-of-0.1.md).

**How it showed.** Ana wrote over Bo's notes, and opened a form. Her edit was rejected, and she dismissed it. When she saved the form, his notes were listed as lost to hers, although she had seen them. No value is wrong.

**Cause.** The device [works out from a form's base](go-form-undoes-a-colleagues-write.md) which writes its user has missed. Once the edit was dismissed, nothing accounted for that base, so the last write counted as unseen.

**Fix.** None yet for a form that is kept over a relaunch, or that showed a value under a lens which has since been amended. A launch now remembers hashes of the last 1,000 writes that it has dismissed in a space, which mends the case above.
They are not stored, since an erasure would have to find them, and the Go client keeps no lenses from before an amendment. To take a base that nothing accounts for as up to date would hide real conflicts.

**Test.** `TestAFormMeetsWhatHasArrivedSinceItWasOpened` in `client/forms_test.go`. `TestAFormFromAnEarlierLaunchThatShowedADismissedEditIsNoConflict` in `client/known_test.go` is an expected failure.

**Cost.** Up to 24 KB of memory for a space.
