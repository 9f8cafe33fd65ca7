# The random test of erasures failed when a file was renamed under its scan

**Found by** a run of that test on busy cores.

**How it showed.** It said that the cluster lacked every value, with the error that a seal file did not exist.

**Cause.** The test was wrong. A scan fails if a file goes meanwhile, and the test relied on checking again within its 15 s. With ten runs on four cores, one check took 9 to 16 s, while on quiet ones the node's files took 60 ms of it. So the first scan could be the last. We first suspected that the store was being compacted without end, but it was still within 3 s of each of four seeds.

**Fix.** A scan that has lost a file begins again at once. The 15 s, and what a whole scan must find, are unchanged.

**Test.** [random_test.go](../../internal/services/erasure/random_test.go).

**Cost.** None.
