# A Go form of a list's entry is rejected if its job has just moved

**Found by** an independent test of the clients under moves.

**How it showed.** A job had come from the office. It moved on while a form showed one of its photos, and the device heard of that. The save was rejected, since the photo "does not exist".

**Cause.** The client remembers a view under the name of the record that was read, which was the job. With no view and no copy of the photo, the op took this space for its home.

**Fix.** For a record of which it has no copy, an op takes the home from any view that the space has given out.

**Test.** `TestAnEntryKeepsItsHomeInAFormThatIsSavedAfterItHasLeft`.

**Cost.** Such a save searches the remembered views.
