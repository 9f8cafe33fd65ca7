# One failed request put a healthy space behind all failing ones

**Found by** an independent test of the fixes to the sinks.

**How it showed.** After a single 502, a space waited over 30 s behind 1,000 whose requests always failed.

**Cause.** [Every retry was paced](many-failing-spaces-starve-a-healthy-ones-webhook.md) in one queue.

**Fix.** A space joins that queue only after two failures in a row.

**Test.** [`TestOneFailureDoesNotQueueASpaceBehindThoseThatKeepFailing`](../../internal/ops/webhook/webhook_test.go).

**Cost.** A receiver that is down gets one more unpaced request from each space.
