# An upsert that drops an item silently hides the work below it

**Found** by an independent test of the office's tools, by a model.

**Symptom.** Ana recorded a reading that refers to an imported visit. The source dropped the visit, and her reading went out of sight with no conflict.

**Cause.** An import gives its page's cursor if only imports have written the record and its lists. It never reads what refers to those.

**Fix.** An import's delete has seen no work below its record but that of imports, whatever its cursor. The resolver decides that, so it also holds for the import command of an earlier release.

**Test.** [`imported_test.go`](../../model/resolve/imported_test.go).

**Cost.** Such a delete derives the claims of each record below it.
