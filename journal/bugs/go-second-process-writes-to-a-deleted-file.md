# A second copy of a Go app saved its edits to a file that no longer existed

**Found by** an independent test of devices.

**How it showed.** One process waited in `OpenFile` while another left a space and exited. The first then made five edits, and the next launch had none.

**Cause.** `Compact` renames a new file over the old one, and the waiting process got the lock of the old one. With a relative path, `Compact` also moved to another file after a change of directory.

**Fix.** `OpenFile` checks that the file which it has locked is still at the path, and otherwise begins again. It keeps the absolute path, with links resolved.

**Test.** [file_test.go](../../client/file_test.go).

**Cost.** None.
