# Devices' tests of their links fed an overload

**Found by** a profile of the sweep of overload.

**How it showed.** At eight times the capacity, 29% of a node's CPU went into TLS handshakes in the first 20 s.

**Cause.** A device whose Ping is not answered in half a second dials another node. The Go client noticed the late Pong only at its next step, up to half a second later, and kept dialling meanwhile. A node asked whether a newcomer had gone only if it had itself kept that one waiting, and it cannot see the time in the kernel's queue or the scheduler's.

**Fix.** The Go client ends the test as soon as it hears its node, as the SDK does. A node always looks whether a client of TLS has gone before it shakes hands. Handshakes then took 6%. That is one run of each, and the first also had a kill in its last 5 s, so the gain is overstated.

**Test.** `TestATestOfTheLinkIsGivenUpAsSoonAsTheNodeIsHeard` in `client/session`, and `TestAHandshakeThatItsClientHasGivenUpIsNotBegun` in `internal/edge/socket`.

**Cost.** One more system call for each connection with TLS.

**Review.** A second model read both changes for races, and found none: a test is only given up after the node has been heard. It then starved, hung and restarted nodes with TLS under 360 simulated devices, whose longest stall was 1.7 s, with no violation. Both tests passed 24 times on three crowded cores. It did not try a proxy, or a frozen zone with real Go clients.
