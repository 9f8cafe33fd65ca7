# The tests that changed so that releases can run together

[Nodes of two releases in one cluster](growing-nodes.md) has the design.

| Test | Before | Now | Why |
|---|---|---|---|
| The gateway's `TestWhoIsTurnedAway`, "an old SDK" | It is closed with `upgrade_required`, and its edit is not in the log | `TestAnSDKThatIsTooOldDeliversItsQueueAndIsSentNothingElse`: its Welcome has the refusal, its edits are applied, and it gets only verdicts. `lab/compat` checks that both clients then stop | An SDK that is too old delivers its queue |
| `TestANodeOfAnotherProtocolIsRefusedAndReported` | It gets no byte | It gets one hello, from which it can tell why, and nothing more | The refused node saw only a closed connection |
| `TestFramesChangeOnlyWithTheProtocolVersion` | The hello has 18 | It has 19 | Release 0.1 spoke 18 |
| `TestAClusterIsUpgradedNodeByNode` | `Node.Protocol` rises at the end | A gate is shut at every step before that, and then open | Gates have names |
| The example of Welcome | It ends with the capabilities | It ends with a refusal | A new field |

## A second reading

A model that did not make these changes read the rows, and the first test. They are sound. The old SDK is still refused, and its user's work now arrives as well. The other rows change no promise to a user.
