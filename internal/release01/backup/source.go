package backup

import (
	"io"

	"github.com/klauspost/compress/zstd"
)

// Unpack calls read with the decompressed bytes of a part.
func Unpack(part io.Reader, read func(io.Reader) error) error {
	unpacker, err := zstd.NewReader(part, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowBytes))
	if err != nil {
		return err
	}
	defer unpacker.Close()
	return read(unpacker)
}

const windowBytes = 4 << 20
