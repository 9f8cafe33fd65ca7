# To erase a field that a scope read opened the records that it had kept out

**Found by** an independent test of operators' commands, by a model.

**How it showed.** A scope kept a job from its crew while it named a protected person. That field was erased, and the crew downloaded every such job.

**Cause.** The check of an erasure looked at the rules, and not at scopes or the cut-off of former holders.

**Fix.** Such an erasure is refused, and so are new rules that read an erased field. The check is in the command and not in `Catalog.Apply`, since 0.4 has stored such catalogs. In those, a match that reads erased values gives no label, and `rules status` says so.

**Test.** `TestErasingAFieldThatAScopeReadsOpensNoRecord` in `model/rules`.

**Cost.** Nothing.
