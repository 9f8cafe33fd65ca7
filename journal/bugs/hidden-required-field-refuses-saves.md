# A hidden required field got ordinary saves refused

**Found by** independent tests of scopes and of the guides, by a model.

**How it showed.** A technician saved a whole job. Her device wrote the zero that showed for the hidden price, and the guard refused the edit. If an admin applied it, the price became 0.

**Cause.** To a device a hidden field has never been set, and both clients write the zero of such a field when it is passed back.

**Fix.** The leader takes that write out of the edit, if its token cannot see the field, the record exists, and the base shows that nothing was typed. To tell devices which slots are hidden was the other option. It changes the protocol and both stores, and does nothing for the apps of 0.4.

**Test.** `TestTheZeroThatShowsForAHiddenFieldIsNotWrittenBack` in `internal/shard/scope`.

**Cost.** Nothing.
