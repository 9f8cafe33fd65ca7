package command

import "github.com/shapeshift-sync/shapeshift/model/wire"

// A shard takes in a backup between two commands, which both name it: one that closes the shard and one that opens it again.
// In between, its spaces are in pieces. So it installs no transaction and answers no query, and whoever asks is told to wait.
//
// Only a shard with no catalog, and so no records, can be closed, and only once. An item that comes late, from a proposal that
// was given up on, therefore cannot overwrite a newer edit.

// An ImportStep says what an [Import] command does.
type ImportStep uint32

// The steps.
const (
	ImportBegin   ImportStep = iota // closes the shard
	ImportRestart                   // closes a new shard that is to be filled from another, and drops what an earlier attempt left
	ImportItems
	ImportEnd // opens the shard, which must have every item and the catalog
)

// ImportBytes is about how much one command should import.
const ImportBytes = 1 << 20

// An Import command is one step of taking in a backup. It is refused as [Occupied] if the shard holds other data.
type Import struct {
	Backup Backup
	Step   ImportStep
	Pieces []Piece // of ImportItems
	Epochs Epochs  // of ImportEnd: the lineage of what was imported
}

// An Item is one row of a space, in a backup. The first byte of its key is its kind.
type Item struct{ Space, Key, Value string }

// A Piece is an item, or else the part of its value from an offset on.
type Piece struct {
	Item
	// Split says that the value has several pieces. Each is ignored unless the stored value ends at its offset.
	Split  bool
	Offset uint64
}

// A Backup is the id of a backup, which is not empty. Its methods encode the commands that take it in.
type Backup string

// Begin closes a shard.
func (id Backup) Begin() []byte { return (&Import{Backup: id, Step: ImportBegin}).Encode() }

// Restart begins to fill a new shard from another. Two attempts must never mix: of two ids, the greater is taken to be the later.
func (id Backup) Restart() []byte { return (&Import{Backup: id, Step: ImportRestart}).Encode() }

// End opens the shard, with the lineage of what it has imported.
func (id Backup) End(epochs Epochs) []byte {
	return (&Import{Backup: id, Step: ImportEnd, Epochs: epochs}).Encode()
}

// Items stores items. The commands must be applied in order.
func (id Backup) Items(items []Item) (commands [][]byte) {
	var whole []Piece
	for _, item := range items {
		if len(item.Value) <= ImportBytes {
			whole = append(whole, Piece{Item: item})
			continue
		}
		for at := 0; at < len(item.Value); at += ImportBytes {
			piece := Piece{Item{item.Space, item.Key, item.Value[at:min(at+ImportBytes, len(item.Value))]}, true, uint64(at)}
			commands = append(commands, (&Import{Backup: id, Step: ImportItems, Pieces: []Piece{piece}}).Encode())
		}
	}
	return append(commands, (&Import{Backup: id, Step: ImportItems, Pieces: whole}).Encode())
}

// Encode implements [Command].
func (i *Import) Encode() []byte {
	b := wire.AppendUint(wire.AppendString([]byte{kindImport}, i.Backup), i.Step)
	return i.Epochs.Append(wire.AppendList(b, i.Pieces, (*Piece).append))
}

func (i *Import) read(r *wire.Reader) {
	i.Backup, i.Step, i.Pieces = Backup(r.Text()), ImportStep(r.Uint32()), wire.ReadList(r, (*Piece).read)
	if i.Epochs.Read(r); i.Backup == "" || i.Step > ImportEnd {
		r.Fail()
	}
}

func (p *Piece) append(b []byte) []byte {
	b = wire.AppendString(wire.AppendString(wire.AppendString(b, p.Space), p.Key), p.Value)
	return wire.AppendUint(wire.AppendBool(b, p.Split), p.Offset)
}

func (p *Piece) read(r *wire.Reader) {
	if *p = (Piece{Item{r.Text(), r.Text(), r.Text()}, r.Bool(), r.Uint()}); p.Key == "" {
		r.Fail()
	}
}
