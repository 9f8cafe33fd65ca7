package store

import (
	"bufio"
	"bytes"
	"errors"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
)

// A copy of a shard may be refused, whether it comes from a peer or from a backup. It must never cause a panic.
func FuzzTransfer(f *testing.F) {
	for _, k := range []string{transferPass, transferDelete, transferCut, transferPadding, string(shardKey(1, 'Y')), string(shardKey(1, 'h'))} {
		f.Add([]byte(k), []byte(shardKey(1, 'Y')), []byte(k), true)
	}
	f.Fuzz(func(t *testing.T, first, value, second []byte, isFramed bool) {
		var stream bytes.Buffer
		if w := (transferWriter{out: bufio.NewWriter(&stream)}); isFramed {
			must.Do(t, errors.Join(w.put(first, value), w.put(second, value), w.end()))
		} else {
			stream.Write(first)
		}
		_ = ReadBackup(bytes.NewReader(stream.Bytes()), func(Fact) error { return nil }, func(command.Item) error { return nil })
		_ = startRig(t, Config{}).restore(&stream)
	})
}
