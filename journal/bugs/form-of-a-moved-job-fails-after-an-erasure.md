# The form of a moved job could not be saved after any erasure

**Found by** an independent test of the SDK, by a model.

**How it showed.** A form was open when its job moved away. After an unrelated erasure, or changes to 512 other records, its save failed as `record_missing`.

**Cause.** The save needed the view's list of recent documents, which forgets.

**Fix.** It falls back on the document of the very object that the form passes, if nothing has been saved from that. A form that has saved before still fails in
that case, and is told.

**A wrong first fix.** It let the form of the erased record itself be saved, which put its values back on the device. A test of the example app caught that.
The fallback is now only for a record that the view has seen leave while no erasure came. One whose departure nothing has read before an erasure still fails openly.

**Test.** The last story of `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** None.
