package source

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
)

const (
	// A batch ends with the transaction that takes it to batchRows or batchBytes.
	batchRows, batchBytes = 8192, 8 << 20
	// A transaction is kept whole up to pieceRows and pieceBytes, which bound the memory. A longer one is cut into pieces of that size.
	pieceRows, pieceBytes = 16 * batchRows, 8 * batchBytes
	// roomBytes is how much is read ahead of the batches.
	roomBytes = 4 * batchBytes
	// statusEvery is how often the server is told how far the slot may go, which also shows that the source is alive.
	statusEvery = time.Second
	// silence is how long the server may leave those unanswered.
	silence = time.Minute
)

// streamSettings has the server answer within half of silence, even while it skips a long transaction.
var streamSettings = map[string]string{"replication": "database", "wal_sender_timeout": "60s"}

var errColumnsChanged = errors.New("the tables' columns, partitions or publication have changed, so they are compared with their records again")

// An event is something that has happened to a row.
type event struct {
	table  *table
	action action
	id     string
	row    []cell // if it is stored
	twins  []twin
	// formerID is set if the row has had another key until now.
	formerID string
	// transaction is the same for the events that should make one edit.
	transaction uint64
}

type action int

const (
	stored action = iota
	removed
	retried
)

// A place is a point in the stream: the commit of a transaction, and how many of its events are behind.
type place struct {
	Commit pglogrepl.LSN `json:"commit"`
	Events int           `json:"events"`
}

// A chunk is a transaction, or a piece of a long one.
type chunk struct {
	events []event
	bytes  int
	place  place
	of     transaction
	// barrier is the text of the source's own message, if the transaction has one.
	barrier string
	// end is where the transaction ends in the WAL. It is 0 in all but the last piece.
	end       pglogrepl.LSN
	committed time.Time
}

// A stream is a replication connection.
type stream struct {
	conn       *pgconn.PgConn
	name, slot string
	charset    charset
	tables     mapping
	copied     *snapshot // see [state.Copied]
	confirmed  atomic.Uint64
	// room bounds the bytes of the chunks that have been read and not taken.
	room *semaphore.Weighted
	// layouts has, for each table, where each column that is used stands in the stream's rows.
	layouts map[uint32][]int
	// pairings has, for each table, the twins that the sums may have.
	pairings map[uint32][]pairing
	sums     []string
}

func connectStream(ctx context.Context, s *Source, db *store) (*stream, error) {
	config, err := configFor(s)
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, streamSettings)
	config.RuntimeParams["client_encoding"] = string(db.charset.ofRows())
	conn, err := pgconn.ConnectConfig(ctx, &config.Config)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == "42501" {
		return nil, refuse("%v. Run ALTER ROLE %s REPLICATION", failure, pgx.Identifier{config.User}.Sanitize())
	}
	return &stream{
		conn: conn, name: s.Name, slot: db.slot, charset: db.charset.ofRows(), room: semaphore.NewWeighted(roomBytes),
		layouts: map[uint32][]int{}, pairings: map[uint32][]pairing{},
	}, err
}

func (s *stream) close() { _ = s.conn.Close(context.Background()) } // the slot has all that matters

func (s *stream) exec(ctx context.Context, sql string) *pgconn.MultiResultReader {
	return s.conn.Exec(ctx, s.charset.encode(sql))
}

func (s *stream) cellOf(data []byte) cell {
	text, err := s.charset.decode(data)
	return cell{text: &text, err: err}
}

// confirm lets the slot forget what has been committed up to a point.
func (s *stream) confirm(end pglogrepl.LSN) { s.confirmed.Store(uint64(end)) }

func (c *chunk) weight() int64 { return int64(min(c.bytes, roomBytes)) }

// taken makes room for more chunks.
func (s *stream) taken(c chunk) chunk {
	s.room.Release(c.weight())
	return c
}

// read sends on the events that come after a place and after what has been confirmed, until ctx ends.
func (s *stream) read(ctx context.Context, from place, chunks chan<- chunk) error {
	arguments := []string{"proto_version '1'", "messages 'true'", "publication_names '" + s.name + "'"}
	if err := pglogrepl.StartReplication(ctx, s.conn, s.slot, pglogrepl.LSN(s.confirmed.Load()), pglogrepl.StartReplicationOptions{PluginArgs: arguments}); err != nil {
		return err
	}
	socket := s.conn.Conn()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { // apart from the reading, which stops while the cluster is away
		defer socket.Close()
		for told, beats := uint64(0), time.Tick(statusEvery); ; {
			select {
			case <-beats:
			case <-ctx.Done():
				return ctx.Err()
			}
			var statuses []byte
			if at := s.confirmed.Load(); at != told {
				statuses, told = appendStatus(nil, at), at
			}
			if _, err := socket.Write(appendStatus(statuses, 0)); err != nil {
				return err
			}
		}
	})
	group.Go(func() error { return s.decode(ctx, from, chunks) })
	return group.Wait()
}

// appendStatus appends a message that asks for an answer, and says how far the stream has been flushed.
//
// Under synchronous_standby_names = '*', any sender whose last message has a position may be chosen as the standby for which all commits wait.
// So each position is followed at once by a message with none. For the moment between, it confirms only what the real standbys have,
// since the source's own commit of that position has returned.
func appendStatus(to []byte, flushed uint64) []byte {
	status := []byte{pglogrepl.StandbyStatusUpdateByteID}
	for _, field := range []uint64{flushed, flushed, 0, 0} { // written, flushed, applied, and the time
		status = binary.BigEndian.AppendUint64(status, field)
	}
	to, _ = (&pgproto3.CopyData{Data: append(status, 1)}).Encode(to) // only a huge message fails
	return to
}

// next returns the next message of the plugin, and its size.
func (s *stream) next() (pglogrepl.Message, int, error) {
	for {
		if err := s.conn.Conn().SetReadDeadline(time.Now().Add(silence)); err != nil {
			return nil, 0, err
		}
		received, err := s.conn.Frontend().Receive()
		switch m := received.(type) {
		case nil:
			return nil, 0, fmt.Errorf("the replication stream broke off: %w", err)
		case *pgproto3.ErrorResponse:
			return nil, 0, pgconn.ErrorResponseToPgError(m)
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return nil, 0, errors.New("the database has ended the replication stream")
		case *pgproto3.CopyData:
			if len(m.Data) == 0 || m.Data[0] != pglogrepl.XLogDataByteID {
				continue
			}
			data, err := pglogrepl.ParseXLogData(m.Data[1:])
			if err != nil {
				return nil, 0, err
			}
			message, err := pglogrepl.Parse(data.WALData)
			return message, len(m.Data), err
		}
	}
}

func (s *stream) decode(ctx context.Context, from place, chunks chan<- chunk) error {
	for open := (chunk{}); ; {
		message, size, err := s.next()
		if err != nil {
			return err
		} else if s.copied.sees(open.of) && s.skip(message) {
			continue
		}
		var e *event
		isPast := open.place.Commit < from.Commit || open.place.Commit == from.Commit && open.place.Events < from.Events
		switch m := message.(type) {
		case *pglogrepl.BeginMessage:
			open = chunk{place: place{Commit: m.FinalLSN}, of: transaction{m.Xid, m.FinalLSN}, committed: m.CommitTime}
		case *pglogrepl.CommitMessage:
			open.end = m.TransactionEndLSN
		case *pglogrepl.LogicalDecodingMessage:
			if m.Prefix == s.name {
				open.barrier = string(m.Content)
			}
		case *pglogrepl.RelationMessage:
			err = s.layOut(m)
		case *pglogrepl.TruncateMessage:
			if !isPast {
				err = s.tables.checkTruncate(m)
			}
		case *pglogrepl.InsertMessage:
			e, err = s.eventOf(m.RelationID, nil, m.Tuple)
		case *pglogrepl.UpdateMessage:
			e, err = s.eventOf(m.RelationID, m.OldTuple, m.NewTuple)
		case *pglogrepl.DeleteMessage:
			e, err = s.eventOf(m.RelationID, m.OldTuple, nil)
		}
		if err != nil {
			return err
		} else if e != nil {
			if open.place.Events++; !isPast {
				e.transaction = uint64(open.place.Commit)
				open.events, open.bytes = append(open.events, *e), open.bytes+size
			}
		}
		if open.end == 0 && len(open.events) < pieceRows && open.bytes < pieceBytes {
			continue
		} else if err := s.room.Acquire(ctx, open.weight()); err != nil {
			return err
		}
		select {
		case chunks <- open:
			open = chunk{place: open.place, of: open.of, committed: open.committed}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// skip is for a message of a transaction that the last copy has seen, and reports whether it is done with.
// A table is described only once, unless it changes, so later transactions may rely on this one's description.
func (s *stream) skip(message pglogrepl.Message) bool {
	switch m := message.(type) {
	case *pglogrepl.BeginMessage, *pglogrepl.CommitMessage:
		return false
	case *pglogrepl.RelationMessage:
		if s.layOut(m) != nil {
			delete(s.layouts, m.RelationID)
		}
	}
	return true
}

// layOut notes how a table's rows will come, unless its columns are no longer those that were mapped.
func (s *stream) layOut(m *pglogrepl.RelationMessage) error {
	t := s.tables.find(func(t *table) bool { return t.oid == m.RelationID })
	if t == nil {
		return nil
	}
	layout, names := slices.Repeat([]int{-1}, len(t.used)), s.namesIn(m)
	for at, name := range names {
		if i := slices.Index(t.used, t.column(name)); i >= 0 && t.used[i].oid == m.Columns[at].DataType {
			layout[i] = at
		} else if t.fieldFor(name) != nil {
			return fmt.Errorf("%s of %s: %w", name, t.name, errColumnsChanged)
		}
	}
	for i, c := range t.used {
		const isInIdentity = 1
		if layout[i] < 0 || slices.Contains(t.key, c) && m.Columns[layout[i]].Flags&isInIdentity == 0 {
			return fmt.Errorf("%s of %s: %w", c.name, t.name, errColumnsChanged)
		}
	}
	s.layouts[t.oid], s.pairings[t.oid] = layout, t.pairings(names, s.sums)
	return nil
}

// namesIn returns those of a table's columns. One that cannot be read is the name of none that is used.
func (s *stream) namesIn(m *pglogrepl.RelationMessage) []string {
	names := make([]string, len(m.Columns))
	for i, c := range m.Columns {
		names[i], _ = s.charset.decode([]byte(c.Name))
	}
	return names
}

// eventOf returns nil for a table that is not followed. The row before may have only its key, and is nil if that has not changed.
func (s *stream) eventOf(relation uint32, before, after *pglogrepl.TupleData) (*event, error) {
	t := s.tables.find(func(t *table) bool { return t.oid == relation })
	if t == nil {
		return nil, nil
	} else if s.layouts[relation] == nil {
		return nil, fmt.Errorf("the stream has not described %s as it is: %w", t.name, errColumnsChanged)
	}
	cells := func(tuple *pglogrepl.TupleData) []cell {
		row := make([]cell, len(t.used))
		for i, at := range s.layouts[relation] {
			if c := tuple.Columns[at]; c.DataType == pglogrepl.TupleDataTypeText {
				row[i] = s.cellOf(c.Data)
			} else {
				row[i].isOmitted = c.DataType == pglogrepl.TupleDataTypeToast
			}
		}
		return row
	}
	if before != nil && !t.hasKey(cells(before)) {
		return nil, fmt.Errorf("a change to %s has come without its key: %w", t.name, errColumnsChanged)
	} else if after == nil {
		return &event{table: t, action: removed, id: t.idIn(cells(before))}, nil
	}
	e := &event{table: t, action: stored, row: cells(after), twins: twinsIn(after, s.pairings[relation])}
	if before == nil {
		e.id = t.idIn(e.row)
		return e, nil
	}
	former := cells(before)
	for _, c := range t.key {
		if i := slices.Index(t.used, c); e.row[i].isOmitted {
			e.row[i] = former[i]
		}
	}
	if e.id = t.idIn(e.row); t.idIn(former) != e.id {
		e.formerID = t.idIn(former)
	}
	return e, nil
}

func (t *table) hasKey(row []cell) bool {
	return !slices.ContainsFunc(t.key, func(c *column) bool { return row[slices.Index(t.used, c)].text == nil })
}
