# After a move, devices and the server gave one customer different addresses

**Found by** an independent test of moves.

**How it showed.** A customer's address was `orders.address.last()`. After an order had moved in from another space, devices
showed one order's address and the HTTP API showed the other's.

**Cause.** Children were ordered by `born` alone, which is a position in the log of the space that made them. Two spaces can give
the same one, and each reader then left the two in the order in which it had found them.

**Fix.** Go and TypeScript both break the tie by id, as lists do. The SDK of release 0.2 does not. Positions in two logs still say
nothing of time, so the last of the children from several spaces need not be the newest.

**Test.** `lab/bugs/children-born-together.test.js`. Without the fix, both devices read `a` where the server read `b`.

**Cost.** One more comparison in a tie.
