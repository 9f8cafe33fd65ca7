# An offline undo on a reassigned job was refused

**Found by** an independent test of scopes, by a model.

**How it showed.** Ana removed a step and put it back, while the job went to Bo. The removal was applied, and its undoing was refused.

**Cause.** To put an entry back writes its link again, and the guard goes by slots so that a verdict confirms no guess.

**Fix.** The guard passes the parent that a child has already, if she has held that child. She knew that parent, so she learns only that it has not changed.

**Test.** `TestSheMayPutBackAChildOfAJobThatHasLeftHer` in `internal/shard/scope`.

**Cost.** Nothing.
