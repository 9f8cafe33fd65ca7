// Records compares the ways in which a leader could read one record, on the pages of a stopped node. Run it on one core.
//
//	go run ./lab/bench/records DATA/state FOLDER
package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/scratch"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const pageCount, reads = 2000, 30000

func cpu() time.Duration {
	var u syscall.Rusage
	must.Get(0, syscall.Getrusage(syscall.RUSAGE_SELF, &u))
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// each returns the µs of CPU for one of so many calls.
func each(calls int, f func(i int)) float64 {
	began := cpu()
	for i := range calls {
		f(i)
	}
	return float64(cpu()-began) / float64(calls) / 1e3
}

func readPages(dir string) (pages [][]wire.KeyedRecord, records int) {
	db := must.Get(pebble.Open(dir, &pebble.Options{ReadOnly: true}))
	defer db.Close()
	it := must.Get(db.NewIter(nil))
	defer it.Close()
	for it.First(); it.Valid() && len(pages) < pageCount; it.Next() {
		if page, err := wire.DecodePage(string(it.Value())); it.Key()[4] == 'z' && err == nil && page.Count > 100 {
			pages, records = append(pages, must.Get(page.Unpack())), records+page.Count
		}
	}
	return pages, records
}

// A format stores each page as rows of about so many unpacked bytes.
type format struct {
	name                 string
	rowBytes, blockBytes int
	codec                string
}

func main() {
	pages, records := readPages(os.Args[1])
	fmt.Printf("%d pages, %d records\n%-34s %10s %12s %12s %14s\n", len(pages), records, "", "B/record", "µs a read", "µs to fold", "µs to download")
	for _, f := range []format{
		{"pages", 1 << 30, 16 << 10, "zstd"}, {"zstd, 4 KB", 4 << 10, 4 << 10, "zstd"}, {"zstd, 2 KB, dictionary", 2 << 10, 4 << 10, "dictionary"},
		{"one record, dictionary", 1, 4 << 10, "dictionary"}, {"plain, 4 KB", 3 << 10, 4 << 10, ""},
	} {
		f.measure(pages, records)
	}
	file, key := scratch.New(os.Args[2]), must.Get(scratch.NewKey())
	file.Fit(4 << 30)
	lists := make([]*scratch.List, len(pages))
	fill := each(len(pages), func(p int) {
		lists[p] = must.Get(file.Write(key, len(pages[p]), func(b []byte, i int) []byte { return append(wire.AppendKey(b, pages[p][i].Key), pages[p][i].Body...) }))
	})
	read := each(reads, func(int) { p := rand.IntN(len(pages)); must.Get(lists[p].Read(rand.IntN(len(pages[p])))) })
	fmt.Printf("%-34s %10d %12.1f %12.2f\n", "scratch file", int(file.Bytes())/records, read, fill*float64(len(pages))/float64(records))
}

func (f format) measure(pages [][]wire.KeyedRecord, records int) {
	dir := filepath.Join(os.Args[2], "rows")
	defer os.RemoveAll(dir)
	options := &pebble.Options{DisableWAL: true, CacheSize: 32 << 20, MemTableSize: 4 << 20, FormatMajorVersion: pebble.FormatNewest}
	options.Levels[0].FilterPolicy, options.Levels[0].BlockSize = bloom.FilterPolicy(10), f.blockBytes
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db := must.Get(pebble.Open(dir, options))
	defer db.Close()
	var dictionary []byte
	for i := 0; f.codec == "dictionary" && len(dictionary) < 32<<10; i++ {
		dictionary = append(dictionary, pages[0][i].Body...)
	}
	encoder, decoder := must.Get(zstd.NewWriter(nil, zstd.WithEncoderCRC(false))), must.Get(zstd.NewReader(nil))
	if dictionary != nil {
		encoder = must.Get(zstd.NewWriter(nil, zstd.WithEncoderCRC(false), zstd.WithEncoderDictRaw(1, dictionary)))
		decoder = must.Get(zstd.NewReader(nil, zstd.WithDecoderDictRaw(1, dictionary)))
	}
	var row, out []byte
	rows, stored := 0, 0
	key := func(n int) []byte { return binary.BigEndian.AppendUint64([]byte("shard-kind-hash-north:crew-1234"), uint64(n)) }
	fold := each(1, func(int) {
		for _, page := range pages {
			batch := db.NewBatch()
			for i, r := range page {
				if row = wire.AppendString(wire.AppendKey(row, r.Key), r.Body); len(row) < f.rowBytes && i < len(page)-1 {
					continue
				}
				if out = append(out[:0], row...); f.codec != "" {
					out = encoder.EncodeAll(row, out[:0])
				}
				must.Get(0, batch.Set(key(rows), out, nil))
				rows, stored, row = rows+1, stored+len(out), row[:0]
			}
			must.Get(0, batch.Commit(pebble.NoSync))
		}
		must.Get(0, db.Flush())
	})
	it := must.Get(db.NewIter(nil))
	defer it.Close()
	read := each(reads, func(int) {
		if it.SeekPrefixGE(key(rand.IntN(rows))); f.codec != "" {
			out = must.Get(decoder.DecodeAll(it.Value(), out[:0]))
		}
	})
	download := each(1, func(int) { // a device cannot unpack what needs a dictionary, so that is packed again
		for it.First(); it.Valid(); it.Next() {
			switch f.codec {
			case "zstd":
				out = append(out[:0], it.Value()...)
			case "":
				row = append(row, it.Value()...)
			default:
				row = must.Get(decoder.DecodeAll(it.Value(), row))
			}
			if len(row) >= 128<<10 {
				wire.PackToKeep(wire.Freeze(row))
				row = row[:0]
			}
		}
	})
	fmt.Printf("%-34s %10d %12.1f %12.2f %14.2f\n", f.name, stored/records, read, fold/float64(records), download/float64(records))
}
