# A loopback node that has lost its data founds an empty cluster

**Found by** a review of the code and the guides, and then by its test.

**How it showed.** The settings allow a founding if the data directory was deleted from among other files, or is empty under `--no-auth`. The test checks that decision, and starts no node.

**Cause.** The node looks just like a first trial.

**Fix.** There is none yet.

**Test.** It is in [settings_known_test.go](../../internal/ops/cli/settings_known_test.go), and is expected to fail.

**Cost.** None so far.
