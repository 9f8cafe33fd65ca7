# The removal of a hidden field hid a converted field, and refused edits to it for good

**Found by** an independent test of scopes, by a model.

**How it showed.** One migration removed the hidden `price` and made `status` an enum. Old tablets showed no status, and an offline edit to it was refused.

**Cause.** Every newer slot was taken for a possible replacement, and lenses led from those back to fields that were never secret. The guard refused, although it could not know.

**Fix.** A slot that a lens makes from older ones is no replacement. A write to what is hidden only because the rules do not fit is held, and is decided once they are mended.

**Test.** `TestWhatHasBeenHiddenStaysHidden` in `model/rules`. `TestAWriteToWhatOnlyAMisfitHidesIsHeld` in `internal/shard/scope`.

**Cost.** Nothing.
