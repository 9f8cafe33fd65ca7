# The tests could fail on a machine that had never run them

**How it showed.** On a new machine with no Chromium installed, five browser tests of `make test` failed with `spawn ETXTBSY`.

**Cause.** The package that holds Chromium unpacks it in place, and takes a file that exists to be complete. One suite started the browser while another was still writing it. An unpacking that was interrupted would have broken every later run too.

**Fix.** Each suite unpacks into a directory of its own, and then renames the files, the browser last.

**Test.** "the packaged Chromium is complete from the moment that another suite can find it" in `js/client/test/engines/unpack.test.ts`.

**Cost.** None to the product. The test takes a few seconds.

**Review.** The test fails without the fix. We killed one process while it was writing the browser, and then started five more in the same directory, 0.2 s apart. Each launched Chromium and showed a page. The killed one leaves its own directory behind, which nothing reads.
