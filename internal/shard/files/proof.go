package files

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A token with a part gets the files that its records name, and it can write any reference into those. So a reference that it brings
// to a file which the space has is doubted, until its subject has proved that she has the bytes or could have fetched them.
// Her device does that as it uploads the file. Meanwhile the record gives the file to no part.

// The rows for that, which go with the file's own.
const (
	doubtRow = "2d" // a hash, a record, a subject -> a cursor
	proofRow = "2p" // a hash, a subject -> nothing
)

// A Doubt says that a subject, who had read the space as far as Seen, has written a file's reference into a record.
type Doubt struct {
	Record  lens.Key
	Subject string
	Seen    lens.Cursor
}

func (d *Doubt) row(hash string) string {
	return wire.Freeze(wire.AppendString(wire.AppendKey([]byte(doubtRow+hash), d.Record), d.Subject))
}

// Put stores the doubt, unless there is one already, whose cursor is the earlier.
func (d *Doubt) Put(tx *lead.Tx, hash string) {
	if _, isKnown := tx.Get(Rows, d.row(hash)); !isKnown {
		tx.Put(Rows, d.row(hash), wire.Freeze(wire.AppendUint(wire.AppendUint(nil, d.Seen.Epoch), d.Seen.Position)))
	}
}

// Doubts are those about one file.
type Doubts []Doubt

// ReadDoubts returns those about some records, or about all if none is given. It leaves out each record into which somebody has
// written the reference who has since proved the file.
func ReadDoubts(v *space.View, hash string, records ...lens.Key) (all Doubts) {
	prefixes, isVouchedFor := []string{doubtRow + hash}, map[lens.Key]bool{}
	for _, key := range records {
		prefixes = append(prefixes, doubtsAbout(hash, key))
	}
	for _, prefix := range prefixes[min(len(records), 1):] {
		for row, stored := range v.Rows(Rows, prefix, "") {
			key, value := wire.NewReader(strings.Clone(row[len(doubtRow+hash):])), wire.NewReader(stored)
			d := Doubt{wire.ReadKey(&key), key.Text(), lens.Cursor{Epoch: value.Uint(), Position: value.Uint()}}
			all, isVouchedFor[d.Record] = append(all, d), isVouchedFor[d.Record] || IsProved(v, hash, d.Subject)
		}
	}
	return slices.DeleteFunc(all, func(d Doubt) bool { return isVouchedFor[d.Record] })
}

func doubtsAbout(hash string, record lens.Key) string {
	return wire.Freeze(wire.AppendKey([]byte(doubtRow+hash), record))
}

// Records returns the set of those that are doubted.
func (all Doubts) Records() map[lens.Key]bool {
	records := map[lens.Key]bool{}
	for _, d := range all {
		records[d.Record] = true
	}
	return records
}

// EndDoubts is for a record into which somebody who needs no proof has written the reference.
func EndDoubts(tx *lead.Tx, hash string, record lens.Key) { deleteRows(tx, doubtsAbout(hash, record)) }

// Prove notes that a subject has a file's bytes, or could have fetched them.
func Prove(tx *lead.Tx, hash, subject string) {
	if Read(tx.View, hash).Generation != 0 && !IsProved(tx.View, hash, subject) {
		tx.Put(Rows, proofRow+hash+subject, "")
	}
}

// IsProved reports whether [Prove] has noted that.
func IsProved(v *space.View, hash, subject string) bool {
	_, is := v.Get(Rows, proofRow+hash+subject)
	return is
}

func deleteRows(tx *lead.Tx, prefix string) {
	var rows []string
	for row := range tx.Rows(Rows, prefix, "") {
		rows = append(rows, strings.Clone(row))
	}
	for _, row := range rows {
		tx.Delete(Rows, row)
	}
}
