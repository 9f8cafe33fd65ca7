# A create of a union's marked id with another kind made a record with that literal id

**Found by** an independent test of the HTTP API, as a lead.

**How it showed.** A create of `b@emails` as a call gave the row `b@emails@calls`, which a copy that followed the changes then lacked.

**Cause.** A marked id was resolved only if the kind agreed.

**Fix.** Such a create is `invalid`, in the SDK too.

**Test.** [forms_test.go](../../internal/edge/api/forms_test.go).

**Cost.** None.
