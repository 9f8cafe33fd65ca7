package store

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ErrBehind says that a replica has yet to apply what a backup must include.
var ErrBehind = errors.New("the replica is behind")

var errSlowBackup = errors.New("the backup takes so long over one group that it would keep values which have been erased: take it over a faster link")

// Backup writes the shard in the form of a transfer, provided that it has applied the entry at index. It fails if check does, which
// it calls after taking each snapshot.
//
// It goes a space at a time, and each group is as it is at one moment. So a slow backup need not keep erased values on the disk:
// it takes the groups that are left from a later moment, as it would if they were in another shard.
func (s *Shard) Backup(index uint64, w io.Writer, check func() error) error {
	if s.Applied() < index {
		return ErrBehind
	}
	b := backup{transferWriter: transferWriter{out: bufio.NewWriterSize(w, transferBufferBytes)}}
	for !b.done {
		m := s.moment()
		if m.Fail(check()); m.err == nil {
			b.write(m)
		}
		if err := m.Close(); err != nil {
			return err
		}
	}
	return b.end()
}

type backup struct {
	transferWriter
	from key // what follows the kind in the keys of the spaces that are left, at the least; nil before the first moment
	done bool
}

// write goes on until there is no more, or until a group ends and the moment is too old.
func (b *backup) write(m moment) {
	shard := m.shard.id
	if b.from == nil {
		b.putAll(m, shardKey(shard, kindFact))
	}
	var kinds []byte // that the shard has, since most are never used
	for kind := range Kinds {
		if _, ok := m.firstSpace(shardKey(shard, kind), nil); ok {
			kinds = append(kinds, kind)
		}
	}
	headers := shardKey(shard, kindHeader)
	for group := key(nil); m.err == nil; {
		name, ok := m.firstSpace(headers, append(headers[:kindEnd:kindEnd], b.from...))
		if b.done = !ok; b.done {
			return
		}
		rows := m.Space(name)
		header := rows.keys.key(headerRow)
		if next := header[kindEnd : kindEnd+hashBytes]; group != nil && string(next) != string(group) && m.hasOutlasted(1) {
			b.from = group.end() // the group may have more spaces by then
			return
		}
		group, b.from, rows.parts = header[kindEnd:kindEnd+hashBytes], header.end()[kindEnd:], 0
		m.Fail(b.put(header, rows.Header.append(nil)))
		for _, kind := range kinds {
			b.putAll(m, rows.keys.key(string(rune(kind))))
		}
	}
}

func (b *backup) putAll(m moment, prefix key) {
	for k, stored := range m.scan(prefix, nil) {
		if m.hasOutlasted(3) {
			m.Fail(errSlowBackup)
		} else {
			m.Fail(b.put(k, stored))
		}
	}
}

// ReadBackup calls fact with each of the shard's facts in what [Shard.Backup] wrote, and then item with the header and the rows of
// each space. It checks the keys. The checksum comes last, so nothing can be trusted until it has returned nil.
func ReadBackup(r io.Reader, fact func(Fact) error, item func(command.Item) error) error {
	return readTransfer(bufio.NewReaderSize(r, transferBufferBytes), func(k, stored []byte) error {
		if len(k) >= kindEnd && k[kindEnd-1] == kindFact {
			return fact(Fact{string(k[kindEnd:]), string(stored)})
		}
		space, row, ok := key(k).split()
		if !ok || !IsRowKind(row[0]) && row != headerRow || CheckName(space) != nil {
			return fmt.Errorf("key %.80q: %w", k, wire.ErrMalformed)
		}
		return item(command.Item{Space: space, Key: row, Value: string(stored)})
	})
}

// HeaderIn returns the header that an item holds, if it is one.
func HeaderIn(item command.Item) (h Header, ok bool, err error) {
	if item.Key != headerRow {
		return h, false, nil
	}
	if h, err = decodeHeader(item.Value); h.parts != 0 {
		err = wire.ErrMalformed
	}
	return h, true, err
}
