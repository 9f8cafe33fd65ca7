# A held reordering spoiled its writer's later one

**Found by** an independent test of the fixes to saves.

**How it showed.** A program's [A, C, B] was held, and its [C, B, A] applied. The list ended as the first.

**Cause.** [My own fix](insert-undoes-a-colleagues-reordering.md) placed the moved entries beside others that were not where the base had them.

**Fix.** A save that reorders places every entry if the list is not in its base's order. So does one that meets a held reordering of its writer's.

**Test.** [unapplied_saves_test.go](../../internal/edge/api/unapplied_saves_test.go).

**Cost.** None.
