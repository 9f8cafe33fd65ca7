# Creating a record again reset a field that the create did not name

**How it showed.** After a default had changed from 3 to 5, a second create of a job turned its priority from 1 into 5. So did a create of a part, and an update of an entity that was only implied.

**Cause.** A writer adds such defaults to every create, and nothing told them from what the app had given.

**Fix.** Such a set now has its own value as its base, and applying a create to a record that exists leaves it out. So it does not matter whether the writer had the record. A part and an implied entity get no defaults.

**Test.** "a create of a record that exists" and "a default changes in a part and in an entity" in `spec/vectors/lenses/alter.yaml`; "a create of a live record" in `js/client/test/arrays.test.ts`.

**Cost.** A few bytes in such a create. Servers and devices must agree on the rule. A create that is already queued has no such base, and is applied as before.

**Review.** A create came from an offline device that lacked the record, and after a restore in the same edit. Neither reset the field, and a create that named the new default wrote it. The vectors fail without the fix.
