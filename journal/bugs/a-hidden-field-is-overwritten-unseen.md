# A hidden field is overwritten with no conflict

**Found** by an independent test of scopes, by a model.

**Symptom.** A hidden price read as empty on Ana's tablet, and her edit wrote it. Her token came to see the price before the edit was sent, or an admin applied the edit. The price was replaced with no conflict.

**Cause.** Her cursor counted as having seen the price, and the guards knew only the token that sent the edit.

**Fix.** A write over null or the default, to a field that the rules hide from anybody, goes by its base if that is not the present value. See [What a cursor covers](../what-a-cursor-covers.md).

**Test.** [`sight_test.go`](../../internal/shard/scope/sight_test.go).

**Cost.** The first write of such a field reads its record, whoever makes it.
