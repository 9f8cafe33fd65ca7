# An entry of a map lost its hidden fields in silence when an old app renamed its key

**Found by** an independent test of what the documents admit.

**How it showed.** An old app corrected a key. The serial number that a newer version had put in that entry was gone, and nobody was told.

**Cause.** The lens finds an entry's hidden values by its key, and apps have that lens built in.

**Fix.** A write that moves an entry with hidden values to another key says that it has seen nobody's work in the map. It is then a conflict, and a keep brings the entry back. The values still do not follow the key.

**Test.** [hidden-values.test.js](../../lab/bugs/hidden-values.test.js) and [hidden_values_test.go](../../internal/edge/api/hidden_values_test.go).

**Cost.** Only a map that is a field of its own is looked at, and only an entry that is otherwise unchanged.
