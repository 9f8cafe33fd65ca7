# A changed test of the first message

A model made these changes, and wrote [the feature](device-reports.md) too.

| Test | Before | Now | Why |
|---|---|---|---|
| `connecting.test.ts`, "a backlog on a slow link does not hold up Hello" | The first message is exactly a Hello | It is exactly a Hello and a Report | A node reads nothing more from a device that it refuses. The Report takes about 16 bytes, however long the backlog is |
| `TestEveryEndpointAgainstEveryToken` | Its query has each parameter that some route needs | It has `subject` too | A new route needs it. No expected status changed |

Another model compared both tests with their earlier forms. The first still requires the exact frames of the first message, and that the backlog goes in a later one. The second changes only a request. Both are as strict as before.
