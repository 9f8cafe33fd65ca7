# Pings and empty frames could keep a node's cores busy at nobody's expense

**How it showed.** A connection could send WebSocket pings, pongs, empty messages or empty fragments as fast as the node read them. One subject may
have 1,024 connections.

**Cause.** The gateway charges for the frames of the protocol, which are inside messages. These never reach it. The socket for files used another
library, with the same gap.

**Fix.** After a burst of 256, a connection reads 16 such frames a second. The socket for files now uses the same code.

**Test.** `TestFramesThatCarryNothingAreReadSlowly` in `internal/edge/socket/socket_test.go`.

**Cost.** A peer that cuts its messages into fragments of under 64 bytes is read slowly. The socket for files closes with the normal status where it
gave 1008 or 1009.

**Review.** The socket for files, which this moved to our own code, carried a file of 12 MB up and down in Chromium, Firefox and WebKit. The tests of files pass in
Node and in Go. The pacing itself was only read.
