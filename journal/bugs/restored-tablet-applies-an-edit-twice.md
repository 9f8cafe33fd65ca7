# A restored tablet applied an edit a second time under another user

**Found by** an independent test of devices.

**How it showed.** Five parts were counted before anybody had signed in, and the tablet was backed up. Ana signed in and synced. The backup was put back, Bo signed in, and the sum became 10.

**Cause.** The server remembers a writer's numbers for each subject apart, so that nobody can use up another's.

**Fix.** A space notes the subjects that have written from each device. An edit whose writer is new to its subject gets the verdict that it has had under another of them. That needs nothing of the clients, so it serves those of release 0.2 too.

The first fix had each client look for the edit in its records before sending it. That failed if the device did not follow the space, and [dropped edits that had been refused](inherited-edit-that-was-refused-vanishes-untold.md). It is removed. A flag on such edits was rejected by reasoning, since it needed a new capability and left old SDKs out.

By reasoning, an edit is still applied twice if both users retry it after a rejection. A held edit that is released later stays listed as held for the second user.

**Test.** [access.test.ts](../../js/client/test/access.test.ts) and [inherited_test.go](../../internal/shard/decide/inherited_test.go).

**Cost.** One small row for each device in a space, which a writer's first run reads. That was not measured. It also opened [a hole that has since been closed](forged-receipt-skips-anothers-edit.md).
