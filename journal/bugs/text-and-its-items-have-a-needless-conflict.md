# Writes to a text of JSON and to its items have a needless conflict

**Found by** a longer run of random histories.

**How it showed.** On seed 199 every value is right, but there is one conflict.

**Cause.** It has not been traced.

**Fix.** There is none yet.

**Test.** It is in [known_test.go](../../model/resolve/array/known_test.go), and is expected to fail.

**Cost.** None so far.
