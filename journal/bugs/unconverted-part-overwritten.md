# A part that the newest version could not convert was put back by a write to another part

**How it showed.** The laws of `model/lens/intent_test.go` found it. A string was split, and one part was converted to an int. An old app wrote "roof" there, and another old app changed only the name. The floor went back to its old value, with a conflict.

**Cause.** Two old apps merged only by the fields of the newest version, and one that is untranslated or rounded off cannot be written back.

**Fix.** A part also merges in the slot into which it was first cut.

**Test.** The stories "a value that does not convert still merges" and "so does one that the newest version rounds off" in `spec/vectors/lenses/contests.yaml`.

**Cost.** A contested cell names one more slot for each part that has been converted.

**Review.** With the fix taken out of Go, the first story fails. We tried nothing more.
