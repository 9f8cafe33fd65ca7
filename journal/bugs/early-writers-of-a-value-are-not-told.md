# The earliest of many writers of a value were not told of its loss

**Found by** an independent test of the limits that the documents admitted.

**How it showed.** Seventy people each added 1 to a sum, and somebody who had seen none of that cleared it. Six of them had no conflict. After a first fix, it took 1,100 programs that wrote the status which Ana had written.

**Cause.** A field kept 64 claims on one thing, since each launch of an app is a writer. The first fix let a claim replace one of its own device's earlier launches, and dropped the oldest beyond 1,024. P12 was given that bound. Two readers called this a weaker promise, and no fix.

**Fix.** No device's claim is dropped for another's, and P12 has no bound again. Only programs needed one, since a program can take a new name for each request. Beyond 1,024 claims, a program's replaces that of the oldest program of its own subject. P12 names a side by its subject, and that still has a conflict with the same value.

The items of an array have claims of their own, which still had the bound of 64. We overlooked that at first. They now follow the same rule, with 64 in place of 1,024.

| Option | Outcome |
|---|---|
| No bound at all | By reading, a program with a new name for each request would slow its record's writes without end |
| Keep the older claims in a list that books share, and unfold it only when their value is lost | A write would stay as quick. But claims on words move, and claims on wholes are cut, so each of those steps would have to carry the list. It was not built |
| **Bound only the programs of one subject** | It changes one condition |

**Tests.** `TestEveryDeviceThatAddedAMemberIsToldOfItsLoss` and `TestAProgramWithEverNewNamesDisplacesOnlyItself` in `model/resolve/bounds_test.go`. They replace a test that demanded the bound. That for items is in `model/resolve/array/crowd_test.go`.

**Cost.** A write copies a claim for each device that shares its value. On a busy machine, one more addition of a member took about 1 ms after 1,000 devices, and 8 to 10 ms after 5,000 and 20,000. To overwrite all 20,000 unseen took 5.4 s, of which 4.9 s went into finding each conflict among the others. That search now uses a map, and was not timed again.
Claims end with the retention, which is now their only bound for devices. A node of release 0.4 that leads still keeps 64.
