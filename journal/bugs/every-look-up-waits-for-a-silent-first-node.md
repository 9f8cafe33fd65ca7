

**How it showed.** While the first node in the app's list was silent, each `lookUp` waited 10 s.

**Cause.** A look-up asked the nodes one after another, always in the app's order, and gave each 10 s.

**Fix.** It begins with the node that last answered one, and asks the next as well each second. So the first look-up waits a second for each silent node, and later ones do not wait.

**Test.** `js/client/test/look-up.test.ts`, and `client/lookup_test.go` for the Go client, which had the same bug.

**Cost.** On a link where an answer takes over a second, a look-up sends one more request for each second.
