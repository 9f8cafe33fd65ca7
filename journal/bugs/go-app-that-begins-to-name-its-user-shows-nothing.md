# A Go app that began to name its user showed nothing offline

**Found by** an independent test of the fixes to the clients.

**How it showed.** An app synced with Ana's token and no `User`. Its next release named her, and had no records until it connected. When she lost access, the copy stayed in the file.

**Cause.** The empty name counted as a reader like any other, for good.

**Fix.** A named user takes its place, if the copy was downloaded with their subject. One that needed no token is open to all: to hand that over too was tried first, and hid it from a later launch with no user. Until they have connected, their name stands for their subject. To give the copy to any next user would show one person's records to another. So a user whose name is not their subject still needs one connection.

**Test.** [readers_test.go](../../client/readers_test.go).

**Cost.** None.
