package files

import (
	"encoding/binary"
	"iter"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// ChoreRows is the kind of row that a space has only while something is left to do about its files.
var ChoreRows = space.NewKind('W', "chores for files")

// The rows of that kind.
const (
	wantedRow = "w" // a hash -> nothing; the file is to be copied from a source
	trashRow  = "t" // a hash, a generation -> when its bytes were first deleted, or 0
	doomRow   = "d" // a hash, a subject, a space -> any newDoom, and a stamp; see [Doom]
	heardRow  = "h" // a hash, a subject -> a time, and a stamp; see [Receipt]
)

const newDoom = "new"

// Wanted ranges over the files that the space has yet to copy.
func Wanted(v *space.View) iter.Seq[File] {
	return func(yield func(File) bool) {
		for row := range v.Rows(ChoreRows, wantedRow, "") {
			if !yield(Read(v, row[len(wantedRow):])) {
				return
			}
		}
	}
}

// Trash is a generation whose bytes are to be deleted. That is done twice, since a node that then died may have been writing some.
// Generation 0 stands for every copy of the file for which no space has a row.
type Trash struct {
	File
	// Deleted is when they first were, in Unix milliseconds, or 0.
	Deleted uint64
}

func (t *Trash) row() string { return trashRow + t.Hash + space.Number(t.Generation) }

// PutTrash stores some trash.
func PutTrash(tx *lead.Tx, t Trash) {
	tx.Put(ChoreRows, t.row(), wire.Freeze(wire.AppendUint(nil, t.Deleted)))
}

// ForgetTrash undoes PutTrash.
func ForgetTrash(tx *lead.Tx, t Trash) { tx.Delete(ChoreRows, t.row()) }

// AllTrash ranges over a space's trash.
func AllTrash(v *space.View) iter.Seq[Trash] {
	return func(yield func(Trash) bool) {
		for row, stored := range v.Rows(ChoreRows, trashRow, "") {
			hash, generation := row[len(trashRow):][:schema.HashDigits], row[len(trashRow)+schema.HashDigits:]
			if !yield(Trash{File{Hash: hash, Generation: binary.BigEndian.Uint64([]byte(generation))}, new(wire.NewReader(stored)).Uint()}) {
				return
			}
		}
	}
}

// A Doom says that erased values have named a file. The file is erased too, unless the space still names it.
type Doom struct {
	Hash string
	// Sender is empty unless the values were those of a rejected edit. It is then the subject of that. Any writer can send one, even
	// after the erasure, so it spares a file that anybody else has uploaded.
	Sender string
	// Via is the space to which that edit was sent, if it is another. The file may have been uploaded there.
	Via string
	// IsNew says that the erasure repeats no earlier one, so that it takes even a file that is held.
	IsNew bool `json:",omitempty"`
	// stamp differs each time that the doom is stored.
	stamp string
}

// IsRenewed reports whether the doom has been stored again since it was read. What spared its file then may have gone by now.
func (d *Doom) IsRenewed(v *space.View) bool {
	stored, isThere := v.Get(ChoreRows, d.row())
	return isThere && stored != d.stamp
}

// Stamp differs each time that the doom is stored.
func (d *Doom) Stamp() string { return d.stamp }

func (d *Doom) row() string {
	return wire.Freeze(wire.AppendString(wire.AppendString([]byte(doomRow+d.Hash), d.Sender), d.Via))
}

// Spares reports whether a file stays even if nothing names it.
func (d *Doom) Spares(f *File) bool {
	return d.Sender != "" && (f.IsShared || f.Uploader != "" && f.Uploader != d.Sender)
}

// Condemn is [Doom.Put] for an erasure that is not known to be new.
func Condemn(tx *lead.Tx, mentions Mentions, sender, via string) {
	Doom{Sender: sender, Via: via}.Put(tx, mentions)
}

// Put stores a doom like this one for each of some files. A bare hash gets one only if it is a file's.
func (d Doom) Put(tx *lead.Tx, mentions Mentions) {
	for hash, isRef := range mentions {
		if f := Read(tx.View, hash); f.Generation != 0 || isRef && (!f.Erased || d.Via != "") {
			d.Hash = hash
			stamp := strconv.FormatUint(rand.Uint64(), 10)
			if stored, _ := tx.Get(ChoreRows, d.row()); d.IsNew || strings.HasPrefix(stored, newDoom) {
				stamp = newDoom + stamp
			}
			tx.Put(ChoreRows, d.row(), stamp)
		}
	}
}

// ForgetDoom undoes Condemn.
func ForgetDoom(tx *lead.Tx, d Doom) { tx.Delete(ChoreRows, d.row()) }

// Dooms ranges over a space's dooms.
func Dooms(v *space.View) iter.Seq[Doom] {
	return func(yield func(Doom) bool) {
		for row, stored := range v.Rows(ChoreRows, doomRow, "") {
			r := wire.NewReader(row[len(doomRow)+schema.HashDigits:])
			if !yield(Doom{row[len(doomRow):][:schema.HashDigits], r.Text(), r.Text(), strings.HasPrefix(stored, newDoom), strings.Clone(stored)}) {
				return
			}
		}
	}
}
