# A Go form of a union wrote to another record

**Found by** an independent test of forms.

**How it showed.** The form showed the mail 7. A sync brought an older call 7, and the save went to the call.

**Cause.** The kind in the base was ignored.

**Fix.** It chooses the source, over HTTP too.

**Test.** [save_test.go](../../model/pending/save_test.go).

**Cost.** None.
