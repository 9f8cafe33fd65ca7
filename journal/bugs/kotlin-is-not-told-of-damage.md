# A Kotlin app was never told that an edit was lost

**Found by** an independent test of the Go client and the Kotlin library, by a model.

**How it showed.** A changed byte in an unsent edit made the client drop it, as it must. The app's status had no error, and `syncOnce` said that it was done.

**Cause.** Nothing in the port called `Client.Damage`.

**Fix.** The status and the result of `syncOnce` have `damage`, in Kotlin and Swift, and Go's `Left` has `Damage`. The port still has no way to `Space.Denied`,
to untranslated fields or to `AdoptCluster`.

**Test.** `TestAHostIsToldThatAnEditWasLost` in `client/native/abi_test.go`.

**Cost.** None.
