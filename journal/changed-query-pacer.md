# A changed expectation: when live queries run on a busy device

| Test | Old | New | Why |
|---|---|---|---|
| `js/client/test/pacer.test.ts` | The first run on a busy device is made at once | It is made in the next task, and not before | It shared a task with the batch that caused it, so their times added up to one block. The rests, and the run once the device is quiet, are asserted as before |
