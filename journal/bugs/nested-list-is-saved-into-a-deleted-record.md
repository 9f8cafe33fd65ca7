# A save with nested lists was applied to a deleted record

**Found by** an independent test of the HTTP API.

**How it showed.** It was `applied`, out of sight, where a save with plain lists is `record_deleted`.

**Cause.** The inner item's parent did not exist until the edit was applied, so the item seemed to be in sight.

**Fix.** A new item is out of sight if the same edit creates its parent out of sight.

**Test.** [`TestEditsBelowADeletedRecord`](../../internal/edge/api/deleted_saves_test.go).

**Cost.** None.
