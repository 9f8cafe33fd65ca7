package wire

// copiedBytes is how much [AppendLong] copies at a time.
const copiedBytes = 256 << 10

// AppendLong is append for bytes that may be tens of megabytes, where b has the room. Go cannot interrupt a copy, and its garbage
// collector waits for one on another core. So a single copy would keep two cores from all other work.
func AppendLong[T ~string | ~[]byte](b []byte, data T) []byte {
	for ; len(data) > copiedBytes; data = data[copiedBytes:] {
		b = appendPiece(b, data[:copiedBytes])
	}
	return append(b, data...)
}

// appendPiece is a call, at which its goroutine can be stopped.
//
//go:noinline
func appendPiece[T ~string | ~[]byte](b []byte, data T) []byte { return append(b, data...) }
