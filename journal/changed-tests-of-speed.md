# Tests that asserted a speed by accident

Only the last of these was seen to fail. The others were found by reading, after [another had run out of time](polling.md#they-collapsed-again-when-requests-became-slower).

| Test | Before | Now | Why |
|---|---|---|---|
| `typing.test.tsx` | Each poll had Vitest's default of one second | They have a minute, as in the other tests. The texts that they expect are the same | One waited for a commit and two renders, and a busy node may itself hold a change back for a second |
| "edits go first, then the download, then photos" | The verdict had to beat a download of about 1.5 s | The device sends nothing after its first flight until the verdict has come. The order that it expects is the same | A slow commit would have lost that race. An edit that misses the first flight now fails the test |
| The property tests of `value`, `wire`, `auth` and `store` | New cases on each run | `make test` uses seed 1. A plain `go test` still draws new cases | The same commit must give the same result |
| `TestAComputationThatYieldsLetsAReaderOnItsCoreGoFirst` | The first 1,000 messages had to be taken in 250 reads | Some 1,000 in a row, of at most 500,000, must have a read for every four | It lasted a few milliseconds, so one thread that the system held up could fail it, which we infer and did not trace. It failed 133 of 2,400 runs on two busy cores, and now none. With `Gosched` in place of the yield it fails 5 of 5 |

## Second reading

A model that wrote none of these accepts all four. The first two expect what they did. The third still runs as many cases, but `make test` no longer finds new ones.
The fourth is looser in that one good stretch is enough, so it would miss a yield that works only most of the time. It is stricter within that stretch. A share of the whole run would assert a speed again.

## Three more

Each failed once on cores that were about ten times overloaded. They expect what they did. Nobody else has checked these changes.

| Test | It got | Now |
|---|---|---|
| `TestJSONThatNoEditCouldHoldIsNotDecoded`, `TestManyMergesIntoALargeValueAreAppliedOnlyAsSeparateEdits` | 429, since slow work had used up the subject's time | The API's tests send edits again after that answer, and after no other |
| `TestADownloadThatTellsOfErasuresInSeveralStepsForgetsTheFirstToo` | 503, after the node's default wait | The node waits two minutes |
