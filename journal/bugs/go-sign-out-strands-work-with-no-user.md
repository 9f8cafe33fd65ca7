# A sign-out stranded the work of a Go app that has no tokens

**Found by** an independent test of the fix to [launches that forget a change of user](go-launch-forgets-a-change-of-user.md), by a model.

**How it showed.** An app named no user, and its node checked no tokens. It made an edit offline and signed out. The next launch was still signed out, and after `SetUser` the edit was neither shown nor sent. Release 0.4 sent it at that launch.

**Cause.** Edits with no user go to a user with the subject that the device had connected under. Such a node gives everybody the empty subject, which `adoptEdits` took for nobody's.
That did little harm while any launch with no `Config.User` was the unnamed user's again. Since a sign-out lasts, none is.

**Fix.** Once `SignOut` or `SetUser` has been called, a user who has connected with the empty subject inherits them too.

To let her inherit always was tried first. Two tests of conflicts then failed, in which a launch with no user and one with `Config.User` are two people, as they may still be.

**Test.** `TestEditsWithNoUserGoToTheNextAfterASignOutIfTheServerChecksNoTokens` in `client`.

**Cost.** None is known. The server files the edit under the same subject as before, so it is still applied once.
