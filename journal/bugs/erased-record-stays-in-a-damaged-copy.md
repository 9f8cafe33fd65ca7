# An erased record stayed in the damaged copy of a device's file

**Found by** a review of the guides, and then by its test.

**How it showed.** A device repaired its SQLite file, and kept the old one as `FILE.damaged`. A record was then erased, and its values were still in that copy.

**Cause.** Nothing ever deleted the copy.

**Fix.** The sweep that overwrites erased values deletes it first, and stays owed if that fails. An app that sets the file aside itself gives `discard` for this.

**Test.** "an erased record leaves the damaged copy of a device's file" in [erasure.test.ts](../../js/client/test/erasure.test.ts).

**Cost.** After any erasure on the device, nobody can search the copy by hand for an edit that the repair could not read.
