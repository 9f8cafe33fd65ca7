# A child that is kept when its job is deleted cannot be edited

**Found by** a developer, beside the fixes to what counts as a child.

**How it showed.** Version 1 has visits cascade, and version 2 keeps them. After the job was deleted, version 2 showed a visit, but an HTTP edit to it was `record_deleted`.

**Cause.** The check went by the links of any version in use.

**Fix.** A program's edit is never refused for that if its own version shows the record. Work that is done knowingly opens no conflict, unless the newest version hides it.

**Test.** `lab/bugs/children-across-versions.test.js`.

**Cost.** An old program's edit to a record that only newer versions hide is now applied with a conflict, as a device's is.
