# A failed save was written inside a transaction

**Found by** an independent test of the SDK, by a model.

**How it showed.** An app caught a save's error inside `db.transact`, and the server got that save's values.

**Cause.** The save's ops were made before it was refused, and nothing took them out of the transaction.

**Fix.** A save takes back its ops and its listed edits if it throws, by the same code that a single write uses.

**Test.** The story "a save that fails inside a transaction writes nothing" in `lab/bugs/saves-that-did-not-stand.test.js`.

**Cost.** None.
