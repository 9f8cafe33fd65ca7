# A Go app's open form overwrote a newer status in silence

**Found by** an independent test of forms.

**How it showed.** As [in the SDK](open-form-overwrites-a-newer-enum-value.md), if a list was drawn behind the form.

**Cause.** The newest view that agreed with the base was taken.

**Fix.** It gets the cursors of the agreeing views just before it. A save that passes its own view is exact, and is left so.

**Test.** [save_test.go](../../model/pending/save_test.go).

**Cost.** As in the SDK.
