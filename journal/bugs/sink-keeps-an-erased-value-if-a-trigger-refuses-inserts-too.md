# The sink keeps an erased value if a trigger refuses both updates and inserts

**Who found it.** An independent test of the fixes to imports and sinks, by a model. It is new since release 0.4.

**How it showed.** A table had an added column that was always filled, and a trigger that refused to insert or update a job with no contact. The only contact was erased, and stayed in the row. The sink names the row, and holds `as_of` back. The script is `lab/open/office/erased-contact-stays-if-the-owners-trigger-also-refuses-inserts.mjs`.

**The cause.** Release 0.4 deleted such a row, and so destroyed the added column's value in silence. The first fix made `removeErased` in `internal/ops/sink/erased.go` spare any row with a filled added column. The second deletes and inserts the row at once, with those values, and has a test that failed without it. This bug is what remains when the trigger refuses that insert too.

**It is open.** It was left because the silent loss in 0.4 was judged worse. A further try would insert the row with its erasable columns null.
