# A dismissed save counted twice once a child was mended

**Found by** an independent test of the fixes.

**How it showed.** Ana dismissed a save that a restore had left held, and entered her work again. A later change to a child released the save, so a sum was 10 and not 5, with no conflict.

**Cause.** [A fix](acknowledged-save-stays-held-after-the-office-repeats-its-edit.md) had any change to the child release it.

**Fix.** That fix was undone, since the bug that it closed keeps the work and tells its user.

**Test.** None of its own. The tester's story passes again.

**Cost.** None.
