// Package files keeps one row for each file that a space has been offered, or that a record has brought there. The bytes are in the
// file store, and the row is the only way to them, so a hash gives no access to another space's file.
//
// Each row has a generation, which is part of the name under which its bytes are stored. A file that is dropped and then
// uploaded again gets a new one, so a slow deletion can never remove the new bytes.
//
// A file follows a record by being pulled. The transaction in which the record arrives gives the space a row that names the
// source. From then on the space may read the source's bytes, whenever they come, and it copies them in its own time (follow.go).
// Whatever must touch the store or another space is left as a chore (chores.go).
package files

import (
	"iter"
	"math/rand/v2"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Rows is the kind of row that a space has once it has had a file.
var Rows = space.NewKind('V', "files")

// The rows of that kind.
const (
	totalsRow = "0"  // -> Totals
	fileRow   = "1"  // a hash -> a File
	sparedRow = "2s" // a hash -> whether it is held: see spared.go
)

// overhead is the least that a file counts for against a quota, which bounds the number of rows.
const overhead = 64 << 10

// Nobody stands for the subject of a node that has no auth.
const Nobody = "\x00"

// A File is the row of one file in one space.
type File struct {
	Hash       string
	Generation uint64 // 0 if there is no such row, or the file is erased
	Size       uint64 // the most that any upload has announced
	Offered    uint64 // when the row was made, in Unix milliseconds
	// Idle is 0 while the file is in use. Otherwise it is one more than the milliseconds for which sweeps have found it unused.
	Idle uint64
	// Stored says that the store has had the whole file. So if it lacks the bytes now, it has lost them.
	Stored bool
	Erased bool

	// Sources are the spaces from which a record or an edit that names the file has come.
	Sources []string
	// Mover is the subject whose daily quota pays for the copy from there.
	Mover string
	// IsGuess says that only a bare hash has come, which may be no file's. The row goes unless a source has the file.
	IsGuess bool
	// IsLent says that an edit which names the file has followed its record out of the space, which has no other trace of that.
	IsLent bool

	// Uploader is the first subject that offered the bytes, and IsShared says that another has too.
	Uploader string
	IsShared bool
}

func appendText(s *string, b []byte) []byte { return wire.AppendString(b, *s) }
func readText(s *string, r *wire.Reader)    { *s = r.Text() }

func (f *File) flags() [5]*bool {
	return [...]*bool{&f.Stored, &f.Erased, &f.IsGuess, &f.IsLent, &f.IsShared}
}

func (f *File) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(wire.AppendUint(wire.AppendUint(b, f.Generation), f.Size), f.Offered), f.Idle)
	for _, flag := range f.flags() {
		b = wire.AppendBool(b, *flag)
	}
	return wire.AppendString(wire.AppendString(wire.AppendList(b, f.Sources, appendText), f.Mover), f.Uploader)
}

func (f *File) read(r *wire.Reader) {
	f.Generation, f.Size, f.Offered, f.Idle = r.Uint(), r.Uint(), r.Uint(), r.Uint()
	for _, flag := range f.flags() {
		*flag = r.Bool()
	}
	f.Sources, f.Mover, f.Uploader = wire.ReadList(r, readText), r.Text(), r.Text()
}

// Cost is what the file counts for against quotas.
func (f *File) Cost() uint64 {
	if f.Generation == 0 || f.IsGuess {
		return 0
	}
	return max(f.Size, overhead)
}

// IsWanted reports whether the space has yet to copy the file from a source.
func (f *File) IsWanted() bool { return !f.Stored && len(f.Sources) > 0 }

// Begin gives a row that has no generation a new one. That undoes an erasure.
func (f *File) Begin(now uint64) {
	if f.Generation == 0 {
		*f = File{Hash: f.Hash, Generation: 1 + rand.Uint64N(value.MaxSafeInt), Offered: now}
	}
}

// Read returns the row of a file. It has only the hash if there is none.
func Read(v *space.View, hash string) File {
	f := File{Hash: hash}
	v.Decode(Rows, fileRow+hash, f.read)
	return f
}

// After ranges over the rows whose hashes follow one, which may be "".
func After(v *space.View, hash string) iter.Seq[File] {
	return func(yield func(File) bool) {
		for row, stored := range v.Rows(Rows, fileRow, fileRow+hash+"\x00") {
			f, r := File{Hash: row[len(fileRow):]}, wire.NewReader(stored)
			f.read(&r)
			if v.Unreadable(r.End()); v.Err() != nil || !yield(f) {
				return
			}
		}
	}
}

// Put stores a row, or deletes one that has no generation and is not erased. The bytes of a generation that ends go in the trash.
func Put(tx *lead.Tx, f File) {
	before, totals := Read(tx.View, f.Hash), ReadTotals(tx.View)
	if f.Generation != 0 || f.Erased {
		tx.Put(Rows, fileRow+f.Hash, wire.Freeze(f.append(nil)))
	} else {
		tx.Delete(Rows, fileRow+f.Hash)
	}
	if before.Generation != 0 && before.Generation != f.Generation && !before.IsGuess {
		PutTrash(tx, Trash{File: before})
	}
	if before.Generation != 0 && f.Generation == 0 {
		tx.Delete(Rows, sparedRow+f.Hash)
		deleteRows(tx, claimsRow+f.Hash)
		deleteRows(tx, doubtRow+f.Hash)
		deleteRows(tx, proofRow+f.Hash)
	}
	if f.IsWanted() {
		tx.Put(ChoreRows, wantedRow+f.Hash, "")
	} else if before.IsWanted() {
		tx.Delete(ChoreRows, wantedRow+f.Hash)
	}
	totals.Bytes = min(totals.Bytes-min(before.Cost(), totals.Bytes)+f.Cost(), value.MaxSafeInt)
	totals.Put(tx)
}

// Totals describe all of a space's files.
type Totals struct {
	Bytes uint64 // the sum of their costs
	Swept uint64 // when they were last searched for unused ones, in Unix milliseconds
}

// ReadTotals returns the totals of a space.
func ReadTotals(v *space.View) (t Totals) {
	v.Decode(Rows, totalsRow, func(r *wire.Reader) { t = Totals{r.Uint(), r.Uint()} })
	return t
}

// Put stores the totals.
func (t Totals) Put(tx *lead.Tx) {
	tx.Put(Rows, totalsRow, wire.Freeze(wire.AppendUint(wire.AppendUint(nil, t.Bytes), t.Swept)))
}

// In returns the row that an item of a backup holds, if it is that of a file.
func In(item command.Item) (f File, ok bool) {
	key, ok := Rows.Of(item)
	if !ok || len(key) != len(fileRow)+schema.HashDigits || !schema.IsHash(key[len(fileRow):]) {
		return f, false
	}
	r := wire.NewReader(item.Value)
	f.Hash = key[len(fileRow):]
	f.read(&r)
	return f, r.End() == nil
}
