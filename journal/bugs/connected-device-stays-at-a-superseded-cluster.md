# A connected device stays at a cluster that has been replaced

**Who found it.** A model, which wrote scripts for the known issues of release 0.4.

**How it shows.** The app's only URL comes to name a restored cluster, and the old one is left running. A connected tablet stays there, and is told that its edits are applied. Once it reaches the new cluster it sends its latest 4 MiB again. In one run 25 of 60 large edits were listed as `lost`.

**Cause.** [The lease](../homing.md#an-old-cluster-kept-its-devices) covered only a node that is not among the app's URLs. A URL is resolved when it is dialled, so a connection to one of those could last for ever.

**Fix.** Both clients end any connection after 70 to 105 minutes, in the way of the lease: only once one of the app's URLs has opened. That is longer than a lease, so a steered device pays nothing more.

**Test.** `TestADeviceDialsItsOnlyURLAgain` in [steered_test.go](../../client/session/steered_test.go), and "at its only URL" in [homing.test.ts](../../js/client/test/homing.test.ts).

**Cost.** Two handshakes in about 87 minutes, and the status leaves `synced` for that moment. For 600,000 such devices it is about 230 handshakes a second (computed).

**What is open.** A device that writes over 4 MiB to one space within that time still loses the rest, and is told: `lab/open/admitted/connected-tablet-stays-at-a-superseded-cluster.mjs`.
To dial again after each MiB that is acknowledged would end that, but would also break every large backlog into many connections. It was not built. The old cluster cannot be told to stop, since a rehearsal of a restore would then stop the real one.

**Review.** Another model read the fix and its tests, and found no fault. It did not play the fix on a real node.
