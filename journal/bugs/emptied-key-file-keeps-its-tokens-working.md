# Tokens went on working after their only key was removed

**Found by** an independent test of the operator's tools.

**How it showed.** The only key was deleted from the file of `--auth-key`. Its tokens still worked 15 s later.

**Cause.** An empty file counted as unreadable, and the node kept the last keys that it had read.

**Fix.** A file that is empty at two reads in a row has no keys.

**Test.** [keyring_test.go](../../internal/edge/auth/keyring_test.go).

**Cost.** None.
