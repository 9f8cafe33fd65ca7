# The Go client sent a damaged edit as its user's word

**Found by** an independent test of devices.

**How it showed.** One bit of a pending edit flipped on the disk, and the server applied another meter number. By the code, one record that could not be decoded also made `Open` fail for good.

**Cause.** Neither the client nor bbolt had checksums of values. bbolt also goes back by one commit, with no error, if that commit's header is damaged.

**Fix.** Each value ends in a CRC-32C of its key and itself, on any storage. One that fails is dropped, the spaces are downloaded again while they stay on show, and `Client.Damage` says so. `File` also checks both headers, the number of keys, and that each key can be found. A file whose pages bbolt cannot follow is not repaired: it fails with `ErrDamaged`, and is left as it is.

**Test.** [damage_test.go](../../client/damage_test.go) flips a bit in every value in turn, and damages the file's own pages.

**Cost.** Four bytes for each value, and format 5, which release 0.2 refuses. The first `Open` rewrites the store in one commit. With no room for that, it goes on without checksums and tries again at the next launch.
