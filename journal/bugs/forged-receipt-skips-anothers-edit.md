# A modified client could have another device's edits skipped

**Found by** a reading of two recent fixes, and then shown by a test.

**How it showed.** Eve, who may write to a space, sent an edit with the device id, the writer and the next number of Ana's tablet. Ana's own edit with that number was then acknowledged and never applied. The writer had to have no receipt of Ana's in its own space. That is so while all of its edits have followed moved records, and the other space's log shows its id.

**Cause.** To keep [a restored tablet from applying an edit twice](restored-tablet-applies-an-edit-twice.md), the server repeated another subject's receipt if the device's id matched. Nothing proves that id.

**Fix.** Another subject's receipt is repeated only if the log shows that it is about the very same edit. If the log shows another device or another time, the receipt is ignored. In every other case the edit is rejected as `writer_forgotten`, so it is neither skipped nor applied twice.

Three designs lost, by reasoning. To remove inheritance brings the double application back. To apply every edit whose bytes differ does too, since the server rewrites some edits and erases others. A digest in each receipt would outlast the log, but costs a stored hash for every edit, where most now have no row at all.

**Test.** `inherited_test.go` in [decide](../../internal/shard/decide/inherited_test.go) and [routing](../../internal/shard/routing/inherited_test.go). Both fail without the fix.

**Cost.** The second user of a restored tablet is told `writer_forgotten` for an edit that was applied, if the log has been trimmed, if the edit was late and its record has moved again, or if the server had rewritten it. A retry then applies it again, as the rejection has said since 0.4. A forger who arranges one of those cases can have a launch's edits rejected, but they are kept, and the next launch has a new writer. The log is read only for a number that another subject has used.
