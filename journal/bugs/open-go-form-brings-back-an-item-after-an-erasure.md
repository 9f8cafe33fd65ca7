# After any erasure, an open Go form can bring back an item that a colleague has removed

**Who found it.** An independent test of the fixes to the clients, by a model.

**How it showed.** A form is open, and some record is erased. The form saves again from its first record. An item that a colleague has removed comes back, and nobody is told. Kotlin and Swift use the same client, and release 0.4 has the bug too. The script is `lab/open/native/open-go-form-brings-back-an-item-after-an-erasure.mjs`.

**The cause** is not proved by a fix. A form's earlier saves are known from the device's stored notes, which any erasure takes. See `forgetViewsOf` in `model/pending/view.go`, and `past` in `model/pending/earlier.go`. The SDK had the same symptom after [its saves were rewritten](../one-memory-of-saves.md), and has been fixed.

**It is open,** and no fix has been tried. The design is that `forgetViewsOf` wipes only the saves whose values may have been erased, and that `past` uses their notes. Until then, a form should go on from its saved values.
