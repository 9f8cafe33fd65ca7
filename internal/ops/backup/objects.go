package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/klauspost/compress/zstd"
	"github.com/restic/chunker"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/filestore"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// A stream is cut into chunks where its contents say, so that a change in one place leaves the other chunks as they were.
const (
	chunkPolynomial  = chunker.Pol(0x3DA3358B4DC173) // any irreducible one would do
	chunkAverageBits = 15
	minChunkBytes    = 16 << 10
	maxChunkBytes    = 256 << 10

	chunkSuffix  = ".zst"
	chunksAtOnce = 16
)

// Neither constructor can fail with these options.
var (
	chunkPacker = sync.OnceValue(func() *zstd.Encoder {
		packer, _ := zstd.NewWriter(nil, zstd.WithWindowSize(maxChunkBytes))
		return packer
	})
	chunkUnpacker = sync.OnceValue(func() *zstd.Decoder {
		unpacker, _ := zstd.NewReader(nil, zstd.WithDecoderMaxMemory(2*maxChunkBytes))
		return unpacker
	})
)

// parseObject splits an object's name into the point that it was written for, and its key. The key of a file is its hash, and that
// of a chunk is the hash of its uncompressed bytes, with a suffix.
func parseObject(name string) (point uint64, key string, ok bool) {
	number, key, _ := strings.Cut(name, "-")
	point, err := strconv.ParseUint(number, 10, 64)
	return point, key, err == nil && schema.IsHash(strings.TrimSuffix(key, chunkSuffix))
}

// An upload stores the objects of one new point.
type upload struct {
	archive *Archive
	point   uint64
	usable  sync.Map // the names of the objects that the point may use, by their keys
	sent    atomic.Int64
}

func (u *upload) find(key string) (name string, ok bool) {
	found, _ := u.usable.Load(key)
	name, ok = found.(string)
	return name, ok
}

func (u *upload) put(ctx context.Context, key string, r io.ReadSeeker, size int64, hash string) error {
	name := fmt.Sprintf("%d-%s", u.point, key)
	if err := u.archive.store.Put(ctx, path.Join(objectsFolder, name), progressReader{r, u.archive.progress}, size, hash); err != nil {
		return fmt.Errorf("writing to %s: %w", u.archive.location, err)
	}
	u.usable.Store(key, name)
	u.sent.Add(size)
	return nil
}

// split stores those chunks of a stream that the archive lacks, and returns the names of all.
func (u *upload) split(ctx context.Context, r io.Reader) ([]string, error) {
	chunks := chunker.NewWithBoundaries(r, chunkPolynomial, minChunkBytes, maxChunkBytes)
	chunks.SetAverageBits(chunkAverageBits)
	group, sending := errgroup.WithContext(ctx)
	group.SetLimit(chunksAtOnce)
	var keys []string
	chunk, err := chunks.Next(nil)
	for ; err == nil && sending.Err() == nil; chunk, err = chunks.Next(chunk.Data) {
		u.archive.progress()
		key := checksum(chunk.Data) + chunkSuffix
		keys = append(keys, key)
		if _, ok := u.find(key); !ok {
			packed := chunkPacker().EncodeAll(chunk.Data, nil)
			group.Go(func() error {
				return u.put(sending, key, bytes.NewReader(packed), int64(len(packed)), checksum(packed))
			})
		}
	}
	if err == io.EOF {
		err = nil
	}
	if err := errors.Join(err, group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	names := make([]string, len(keys))
	for i, key := range keys {
		names[i], _ = u.find(key)
	}
	return names, nil
}

// join writes the stream that split has stored.
func (a *Archive) join(ctx context.Context, w io.Writer, names []string) error {
	for batch := range slices.Chunk(names, chunksAtOnce) {
		var group errgroup.Group
		chunks := make([][]byte, len(batch))
		for i, name := range batch {
			group.Go(func() (err error) {
				chunks[i], err = a.chunk(ctx, name)
				return err
			})
		}
		if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
			return err
		} else if _, err := w.Write(slices.Concat(chunks...)); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) chunk(ctx context.Context, name string) (data []byte, err error) {
	err = a.open(ctx, path.Join(objectsFolder, name), func(r io.Reader) error {
		packed, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		data, err = chunkUnpacker().DecodeAll(packed, nil)
		if _, key, _ := parseObject(name); err != nil || key != checksum(data)+chunkSuffix {
			return filestore.ErrWrongHash
		}
		return nil
	})
	return data, err
}
