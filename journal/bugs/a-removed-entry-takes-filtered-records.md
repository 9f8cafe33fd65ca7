# A removed entry takes records that a filter hid

**Found** by an independent test of lenses and merging, by a model.

**Symptom.** A filter kept some marks of a photo out of version 2. An app of that version cut the photo, and the marks went with no conflict.

**Cause.** A record below an entry counted as hidden only if the version lacked its table, or showed only the first of its list.

**Fix.** It also counts if it meets the conditions of none of that version's tables.

**Test.** [`destroyed.yaml`](../../spec/vectors/lenses/destroyed.yaml), seventh group.

**Cost.** The filter is evaluated for each record below a removed entry.
