# Replicas gave different verdicts on a reference that merged as text

**How it showed.** A string with `merge: text` became a reference that cascades. After one node had restarted, two replicas
rejected an edit and the third applied it.

**Cause.** A replica remembered the parent that an op wrote, and one that had restarted read the merged value from the record.

**Fix.** A slot has no merge rule from the moment that any version ties records by it, even after a rollback. So the op and the
record always name the same parent. Go, TypeScript, the reference and the specification changed together.

**Test.** "text that merges becomes a reference that cascades" in `spec/vectors/lenses/merging.yaml`.

**Cost.** Two racing writes to such a field are a conflict, where they were merged.

**Review.** With the rule left on such a slot in Go, the test fails. Nothing else was run against it.
