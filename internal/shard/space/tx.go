package space

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Tx is a view that also writes, and reads its own writes. It may be of any size. Nothing that it writes is real until
// it has been installed. It is for one goroutine, and must be closed.
//
// Any other space that it reads is as it was up to ten seconds ago, and nothing checks that it has stayed so.
type Tx struct {
	*View
	size    int
	urgent  bool
	sealing bool // it is to seal the loose entries, however few they are
	sealed  []command.Stretch
	// inherited has the layout on which it began, and nothing else unless it has begun ahead.
	inherited inherited
}

// Begin begins a transaction on a space as this replica has it now.
func (r *Replica) Begin(name string) (*Tx, error) {
	if err := store.CheckName(name); err != nil {
		return nil, err
	}
	reader, err := r.newReader(func(reader *Reader) { reader.openSpace(name, r.Shard.LazyRows(name)) })
	if err != nil {
		return nil, err
	}
	if reader.facts.Bounds.Reached(command.Frozen, name) {
		reader.Fail(ErrMoved)
	}
	if reader.Err() != nil {
		return nil, reader.snapshot.Close()
	}
	return &Tx{View: reader.only, inherited: inherited{layout: reader.only.layout}}, nil
}

// BeginAnnex begins a transaction on the space's annex, as the replica has that now. See [store.AnnexOf].
func (tx *Tx) BeginAnnex() (*Tx, error) { return tx.replica.Begin(store.AnnexOf(tx.name)) }

// Basis identifies the state on which the transaction began.
func (tx *Tx) Basis() command.Basis {
	return command.Basis{Revision: tx.Revision() + tx.inherited.revisions, Catalog: tx.facts.Revision(), Epochs: uint64(len(tx.facts.Epochs))}
}

// YieldBy has a function called whenever the transaction reads or writes a row, until stop is. So work on thousands of records can let
// other spaces have the core, with no help from its loops.
func (tx *Tx) YieldBy(yield func()) (stop func()) {
	tx.yield = yield
	return func() { tx.yield = nil }
}

// Size returns about how many bytes the transaction has written.
func (tx *Tx) Size() int { return tx.size }

// Put writes a row. It keeps the value.
func (tx *Tx) Put(kind Kind, key, value string) {
	tx.write(command.Row{Key: kind.letter + key, Value: value})
}

// Delete deletes a row, if there is one.
func (tx *Tx) Delete(kind Kind, key string) {
	tx.write(command.Row{Key: kind.letter + key, Deleted: true})
}

func (tx *Tx) write(row command.Row) {
	tx.mayYield()
	tx.size += len(row.Key) + len(row.Value)
	tx.written.Write(row)
	if tx.rowCache != nil {
		tx.rowCache.noteWrite(row.Key, cachedRow{row.Value, !row.Deleted})
	}
}

// SetQuarantined sets the space aside, or releases it.
func (tx *Tx) SetQuarantined(quarantined bool) { tx.layout.Quarantined = quarantined }

// A space remembers maxCommands keys, by digests of commandBytes.
const maxCommands, commandBytes = 16, 8

// TakeCommand notes the key of an operator's command. It reports false if the space has lately had that, and changes nothing then.
func (tx *Tx) TakeCommand(key string) (isNew bool) {
	hash, had := sha256.Sum256([]byte(key)), tx.layout.commands
	digest := string(hash[:commandBytes])
	if strings.Contains(had, digest) {
		return false
	}
	tx.layout.commands = had[max(len(had)-(maxCommands-1)*commandBytes, 0):] + digest
	return true
}

// SetUrgent keeps the transaction from waiting while its shard outpaces a copy of itself. It is for erasures.
func (tx *Tx) SetUrgent() { tx.urgent = true }

// Seal has the transaction seal the entries that were loose when it began, however few they are.
func (tx *Tx) Seal() {
	if tx.sealing = true; tx.inherited.revisions > 0 {
		tx.Fail(errSealAhead)
	}
}

func (tx *Tx) isDueToSeal() bool {
	return tx.rows.Loose >= uint64(cmp.Or(tx.replica.SegmentBytes, DefaultSegmentBytes)) || tx.sealing && tx.rows.Loose > 0
}

// Append appends a change to the log, with private notes in order of edit and op. It keeps nothing of either.
//
// It fills in the change's Space, Epoch, Revision and Skipped, and its Time and Position unless those are set. A position past the
// next makes the log jump.
func (tx *Tx) Append(change *wire.Change, notes ...Note) {
	tx.appendEntry(change, tx.facts.Revision(), 0, notes)
}

// AppendAsOf is [Tx.Append] for a change that was decided under the revision of the catalog that it gives.
func (tx *Tx) AppendAsOf(change *wire.Change, notes ...Note) {
	tx.appendEntry(change, change.Revision, 0, notes)
}

// appendEntry appends a change that has yet to be given so many bytes of results, unpacked.
func (tx *Tx) appendEntry(change *wire.Change, revision uint64, owedBytes int, notes []Note) {
	change.Space, change.Epoch, change.Revision = tx.name, tx.Epoch(), revision
	if change.Position = cmp.Or(change.Position, tx.head+1); change.Position <= tx.head || change.Edits.Count == 0 || tx.name == Own {
		tx.Fail(fmt.Errorf("%w: %d edits cannot be appended at %d, after %d", ErrFault, change.Edits.Count, change.Position, tx.head))
		return
	}
	if change.Skipped = change.Position - tx.head - 1; change.Time == 0 {
		change.Time = uint64(max(time.Now().UnixMilli(), 1))
	}
	frame := frameOf(*change)
	size, err := wire.UnpackedSize(frame)
	tx.Fail(err)
	e := command.Entry{Last: change.Last(), Frame: frame, Note: encodeNotes(notes)}
	size += owedBytes + len(e.Note)
	if e.End, e.Loose = tx.end+uint64(size), size < aloneBytes; !e.Loose {
		tx.layout.LogBytes += storedSize(&e)
	}
	tx.head, tx.end, tx.size, tx.appended = e.Last, e.End, tx.size+len(e.Frame)+len(e.Note), append(tx.appended, e)
}

func frameOf(change wire.Change) string {
	const head = 128
	change.Edits = PackLarge(change.Edits)
	return wire.Freeze(change.AppendFrame(make([]byte, 0, head+change.Edits.PackedSize()+len(change.Results.Data))))
}

// Repair decides a record's history again after an amendment, and logs the result. It tells no other space: see notice.Repair.
func (tx *Tx) Repair(key lens.Key) *resolve.Repair {
	repair := tx.facts.Resolver.Repair(key, tx.Whole(key), tx.head+1, tx.Whole)
	tx.AppendRepair(&repair)
	return &repair
}

// AppendRepair logs a repair that was made for the next position.
func (tx *Tx) AppendRepair(repair *resolve.Repair) {
	tx.Append(new(wire.OwnChange(repair.Effects...)), Note{Text: repair.Note})
}

// Finish closes the transaction, and returns what to propose.
func (tx *Tx) Finish() (*command.Transaction, error) {
	if tx.awaitPacking(); tx.isDueToSeal() {
		tx.seal()
	}
	t := &command.Transaction{
		Space: tx.name, Basis: tx.Basis(), Urgent: tx.urgent, Sealed: tx.sealed, Rows: tx.ownRows(), Entries: tx.appended[tx.inherited.entries:],
	}
	if tx.layout != tx.inherited.layout {
		t.Layout = tx.layout.encode()
	}
	return t, tx.Close()
}

// Close lets go of the transaction's snapshot, and returns its first failure. It may be called again.
func (tx *Tx) Close() error { return tx.snapshot.Close() }
