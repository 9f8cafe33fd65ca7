# A base for one field of a row hid the overwrite of another

**Found by** an independent test of the HTTP API.

**How it showed.** A program set a photo's caption and `approved`, with a base for `approved` alone. A technician's caption was overwritten with no conflict, although there is one with no base at all.

**Cause.** The fields that the base left out were filled in from the present, and the base then spoke for the whole array.

**Fix.** It does so only if it has every value that the op replaces or removes.

**Test.** [`TestARowOfAnArrayIsWrittenAsARecordIs`](../../internal/edge/api/item_saves_test.go).

**Cost.** With such a partial base and no `seen`, the field that the base does give can have a needless conflict.
