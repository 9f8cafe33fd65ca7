# An addition included a rejected one, in a field that a lens had introduced

**How it showed.** A migration converted a sum that a record had never set. Ana set it to 100, and then added 30. The first edit was rejected, and the record still read 130. A retry of the first made it 230.

**Cause.** A write on top of a pending edit merged with an empty field only if no lens had a say in what that field held. Otherwise it replaced the value.

**Fix.** Such a write keeps its base, and the fold merges it with whatever the lens gives. A null counts as 0 there, as it does without a lens.

**Test.** `TestAnEditOnTopOfARejectedOneLeavesThatOut` in `model/lens/ontop_test.go`, in the cases with a field that a lens introduces.

**Cost.** None.

**Review.** With such a write left plain, the test fails. We tried nothing more with a field that has no value.
