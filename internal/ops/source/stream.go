package source

import (
	"context"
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
	// A batch ends with the transaction that takes it to batchRows or batchBytes. A longer transaction is cut into pieces of that size.
	batchRows, batchBytes = 8192, 8 << 20
	// statusEvery is how often the server is told how far the slot may go, which also shows that the source is alive.
	statusEvery = time.Second
	// silence is how long the server may leave those unanswered.
	silence = time.Minute
)

// textSettings pin how values are written out.
var textSettings = map[string]string{
	"replication": "database", "DateStyle": "ISO", "IntervalStyle": "postgres", "TimeZone": "UTC", "extra_float_digits": "3", "bytea_output": "hex",
}

var errColumnsChanged = errors.New("the tables' columns, partitions or publication have changed, so they are compared with their records again")

// An event is something that has happened to a row.
type event struct {
	table  *table
	action action
	id     string
	row    []cell // if it is stored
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
	tables     mapping
	confirmed  atomic.Uint64
	// room bounds the bytes of the chunks that have been read and not taken.
	room *semaphore.Weighted
	// layouts has, for each table, where each column that is used stands in the stream's rows.
	layouts map[uint32][]int
}

func connectStream(ctx context.Context, s *Source, slot string, tables mapping) (*stream, error) {
	config, err := configFor(s)
	if err != nil {
		return nil, err
	}
	maps.Copy(config.RuntimeParams, textSettings)
	conn, err := pgconn.ConnectConfig(ctx, &config.Config)
	if failure, ok := errors.AsType[*pgconn.PgError](err); ok && failure.Code == "42501" {
		return nil, refuse("%v. Run ALTER ROLE %s REPLICATION", failure, pgx.Identifier{config.User}.Sanitize())
	}
	return &stream{conn: conn, name: s.Name, slot: slot, tables: tables, room: semaphore.NewWeighted(4 * batchBytes), layouts: map[uint32][]int{}}, err
}

func (s *stream) close() { _ = s.conn.Close(context.Background()) } // the slot has all that matters

// confirm lets the slot forget what has been committed up to a point.
func (s *stream) confirm(end pglogrepl.LSN) { s.confirmed.Store(uint64(end)) }

func (c *chunk) weight() int64 { return int64(min(c.bytes, batchBytes)) }

// taken makes room for more chunks.
func (s *stream) taken(c chunk) chunk {
	s.room.Release(c.weight())
	return c
}

func (r *session) checkSlot(ctx context.Context) error {
	var isWhole bool
	err := r.conn.QueryRow(ctx, "SELECT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1 AND wal_status <> 'lost')", r.slot).Scan(&isWhole)
	if err == nil && !isWhole {
		return refuse("the replication slot %s has been dropped, or has lost its WAL, as happens after a failover or beyond max_slot_wal_keep_size. "+
			"Start once with --copy-again, which sends whatever has changed meanwhile", r.slot)
	}
	return err
}

// read sends on the events that come after a place, until ctx ends.
func (s *stream) read(ctx context.Context, from place, chunks chan<- chunk) error {
	arguments := []string{"proto_version '1'", "messages 'true'", "publication_names '" + s.name + "'"}
	if err := pglogrepl.StartReplication(ctx, s.conn, s.slot, 0, pglogrepl.StartReplicationOptions{PluginArgs: arguments}); err != nil {
		return err
	}
	socket := s.conn.Conn()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { // apart from the reading, which stops while the cluster is away
		defer socket.Close()
		for beats := time.Tick(statusEvery); ; {
			select {
			case <-beats:
			case <-ctx.Done():
				return ctx.Err()
			}
			at := pglogrepl.LSN(s.confirmed.Load())
			if err := pglogrepl.SendStandbyStatusUpdate(ctx, s.conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: at, ReplyRequested: true}); err != nil {
				return err
			}
		}
	})
	group.Go(func() error { return s.decode(ctx, from, chunks) })
	return group.Wait()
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
		}
		var e *event
		isPast := open.place.Commit < from.Commit || open.place.Commit == from.Commit && open.place.Events < from.Events
		switch m := message.(type) {
		case *pglogrepl.BeginMessage:
			open = chunk{place: place{Commit: m.FinalLSN}, committed: m.CommitTime}
		case *pglogrepl.CommitMessage:
			open.end = m.TransactionEndLSN
		case *pglogrepl.LogicalDecodingMessage:
			if m.Prefix == s.name {
				open.barrier = string(m.Content)
			}
		case *pglogrepl.RelationMessage:
			err = s.layOut(m)
		case *pglogrepl.TruncateMessage:
			if t := s.tables.find(func(t *table) bool { return slices.Contains(m.RelationIDs, t.oid) }); t != nil && !isPast {
				err = errTruncated(t)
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
		if open.end == 0 && len(open.events) < batchRows && open.bytes < batchBytes {
			continue
		} else if err := s.room.Acquire(ctx, open.weight()); err != nil {
			return err
		}
		select {
		case chunks <- open:
			open = chunk{place: open.place, committed: open.committed}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// layOut notes how a table's rows will come, unless its columns are no longer those that were mapped.
func (s *stream) layOut(m *pglogrepl.RelationMessage) error {
	t := s.tables.find(func(t *table) bool { return t.oid == m.RelationID })
	if t == nil {
		return nil
	}
	layout := slices.Repeat([]int{-1}, len(t.used))
	for at, c := range m.Columns {
		if i := slices.Index(t.used, t.column(c.Name)); i >= 0 && t.used[i].oid == c.DataType {
			layout[i] = at
		} else if t.fieldFor(c.Name) != nil {
			return fmt.Errorf("%s of %s: %w", c.Name, t.name, errColumnsChanged)
		}
	}
	for i, c := range t.used {
		const isInIdentity = 1
		if layout[i] < 0 || slices.Contains(t.key, c) && m.Columns[layout[i]].Flags&isInIdentity == 0 {
			return fmt.Errorf("%s of %s: %w", c.name, t.name, errColumnsChanged)
		}
	}
	s.layouts[t.oid] = layout
	return nil
}

// eventOf returns nil for a table that is not followed. The row before may have only its key, and is nil if that has not changed.
func (s *stream) eventOf(relation uint32, before, after *pglogrepl.TupleData) (*event, error) {
	t := s.tables.find(func(t *table) bool { return t.oid == relation })
	if t == nil {
		return nil, nil
	} else if s.layouts[relation] == nil {
		return nil, fmt.Errorf("the stream has not described %s", t.name)
	}
	cells := func(tuple *pglogrepl.TupleData) []cell {
		row := make([]cell, len(t.used))
		for i, at := range s.layouts[relation] {
			if c := tuple.Columns[at]; c.DataType == pglogrepl.TupleDataTypeText {
				row[i].text = new(string(c.Data))
			} else {
				row[i].isOmitted = c.DataType == pglogrepl.TupleDataTypeToast
			}
		}
		return row
	}
	if after == nil {
		return &event{table: t, action: removed, id: t.idIn(cells(before))}, nil
	}
	e := &event{table: t, action: stored, row: cells(after)}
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
