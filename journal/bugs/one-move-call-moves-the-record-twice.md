# One call of move() moves a record twice

**Found by** an independent test of histories under faults.

**How it showed.** Ana's move was made, but its answer was lost. The dispatcher moved the job back. Her SDK then asked again, and the job moved a second time.

**Cause.** Nothing told a repeated request from a new one, once the record was back.

**Fix.** A request may have a `key`, which both clients give. It leaves a receipt on the record's seat, and that travels with the record. We first thought of a cursor, but a device need not follow the space that it moves a record from.

**Test.** `lab/bugs/moves-and-repeats.test.js`.

**Cost.** A seat grows by about 50 bytes for each such move. The SDKs of 0.2 give no key, and its nodes ignore one.
