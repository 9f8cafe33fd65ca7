# A moved job shows without its list

**Found by** an independent test of histories under faults.

**How it showed.** A job with a long history and 40 readings moved between two spaces that Ana follows. Her tablet showed it with an empty list, and went on doing so while offline.

**Cause.** An arrival was cut into entries of 256 KB, counting histories that no device is sent, and a device installs each entry by itself.

**Fix.** An arrival is one entry, up to 32 MiB of what devices are sent. (Our first bounds, 32,768 records and an estimated 16 MiB, were lower than they had to be.) That also mends released SDKs. A frame must stay under 64 MiB, so since 0.4 [a larger move is refused](../refusing-moves.md).

**Test.** `lab/bugs/moves-and-repeats.test.js` and `lab/bugs/large-moves.test.js`.

**Cost.** A device must receive a large arrival whole before it installs any of it. The effect on very brief connections was not measured.
