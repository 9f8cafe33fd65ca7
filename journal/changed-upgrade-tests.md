# Changed expectations in the tests of amendments and upgrades

| Test | Was | Is | Why |
|---|---|---|---|
| `TestAnAmendmentFailsUnlessItHasRepairedEveryMovedItem` | The command fails if the impact is incomplete | It fails if the impact is incomplete and the mock also refuses the full list | The command now asks for that list, page by page |
