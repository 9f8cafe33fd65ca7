# An upload waited for another user's edit

**Found by** an independent test of the native libraries, by a model.

**How it showed.** Ana signed out before her photo had gone. After a relaunch Bo made an edit, and her photo was never sent until he had synced.

**Cause.** An upload names its edit by id. Her edit was forgotten, so the next launch gave its id to Bo's.

**Fix.** A launch gives out no id that an upload, or an edit's note of a refusal, still names.

**Test.** `TestAnUploadDoesNotWaitForALaterEditOfAnothers` in `client`.

**Cost.** Nothing.
