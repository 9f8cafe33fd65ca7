# A sign-out dropped a colleague's edits, which a restore then needed

**Found by** an independent test of scopes, by a model.

**How it showed.** Bo's edit was acknowledged. Ana used the tablet, and signed out with `remove`. After a restore Bo's edit was neither sent again nor listed.

**Cause.** A copy of a part has one reader, so she was taken for the last user of the space, and everybody's history went.

**Fix.** Only the history of users who have themselves signed out with `remove` goes with the copy.

**Test.** `TestASignOutSparesTheAppliedEditsOfAColleagueWhosePartItsCopyHasReplaced` in `client`, and `js/client/test/turns.test.ts`.

**Cost.** Such a history hears of erasures only once somebody syncs the space again, as pending edits do.
