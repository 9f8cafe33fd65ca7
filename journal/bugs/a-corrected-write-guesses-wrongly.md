# The correction of a misled write guesses wrongly, in silence

**Found** by an independent review of [that fix](../correcting-a-misled-write.md), by a model. Release 0.4 had none of the first four.

**Symptom.** Figures that somebody had put right by hand were translated once more. The removal of a tag took another that she had never seen. An item that she had put back was doubled. A value that was there twice changed the order. Besides, a figure under a corrected key stayed wrong, a move of items was dropped, and a late winner of a race brought wrong figures.

**Cause.** Items were paired by place whenever there were equally many, and by the first equal label. A write that could not be corrected had a conflict only for a removal, and never for items.

**Fix.** A write that would need such a guess is not corrected. One that is not corrected has a conflict if it reorders what is missing, or stores something that only its base had. A member under a new key is translated as the one that it was. The search for a base also tries each corrected write as it was made.

**Test.** [`transplant_test.go`](../../model/items/transplant_test.go), [`corrected_test.go`](../../model/resolve/corrected_test.go) and [the law](../../model/resolve/corrected_law_test.go).

**Cost.** More conflicts where a wrong lens changed texts.
