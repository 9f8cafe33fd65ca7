# Changed expectations in the tests of amendments and upgrades

| Test | Was | Is | Why |
|---|---|---|---|
| `TestAnAmendmentFailsUnlessItHasRepairedEveryMovedItem` | The command fails if the impact is incomplete | It fails if the impact is incomplete and the mock also refuses the full list | The command now asks for that list, page by page |
| The story of `lab/released` | An admin applies Bo's refused edit. He syncs, and then retries it | He syncs, the admin applies it, and he retries it. Every expected value is the same | A device that has synced no longer lists such an edit as rejected |

The second change has been undone. The story is a program written for release 0.1, and it broke because the product had broken a promise: a device keeps a rejected edit until the app dismisses or retries it.
Such an edit now stays listed, marked as `reapplied`. The SDK's two tests of this expect that, and the same figures as before.
