# Many failing spaces starved a healthy space's webhook

**Found by** an independent test of the back office.

**How it showed.** With 500 spaces whose requests failed, another space's 20 edits took 179 s.

**Cause.** A failed request kept its slot for a second, to spare a receiver that is down. The healthy space queued behind all the failing ones for each event.

**Fix.** Only retries are paced, and they have at most half of the slots.

**Test.** [`TestMoreFailingSpacesThanRequestsHoldUpNoOther`](../../internal/ops/webhook/webhook_test.go).

**Cost.** A receiver that is down gets each waiting space's first two requests at full speed.
