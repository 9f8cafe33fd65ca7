# The Expo example could not open a damaged database

**How it showed.** It passed no `DamagedFile` to `expoSqlite`, so an app that was copied from it would fail at every launch once SQLite
found its file corrupt.

**Cause.** The example was older than the argument.

**Fix.** `examples/expo/damaged.ts` has one, on expo-file-system. The example's generated `schema.ts`, which `make test-native` writes, is
no longer tracked.

**Test.** `make test-native` checks its types and bundles it. It has not run on a phone. The repair itself is tested by "an Expo SQLite
file" in `js/client/test/storage/damage.test.ts`.

**Cost.** None.

**Review.** The example's own file ran against a stand-in for expo-file-system, on a real SQLite file whose header was destroyed twice over, with a kill at each of its steps. Every pending edit came through, including some larger than a page. The example also still compiles and bundles. It has still not run on a phone.
