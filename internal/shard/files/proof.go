package files

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A token with a part gets the files that its records name, and it can write any reference into those. So a reference that it brings
// to a file which the space has is doubted, until its subject has proved that she has the bytes or could have fetched them.
// Her device does that as it uploads the file. Meanwhile the record gives the file to no part. An edit that has been held, or has returned
// after a restore, is applied when that upload is over. So her claims are kept, and a colleague's fetch can prove that she could have had it.

// The rows for that, which go with the file's own.
const (
	claimsRow = "2c" // a hash, a subject who has yet to prove it -> the claims of her last doubted edit
	doubtRow  = "2d" // a hash, a record, a subject -> a cursor, and any [Source]
	proofRow  = "2p" // a hash, a subject -> nothing
)

// A Doubt says that a subject, who had read the space as far as Seen, has written a file's reference into a record.
type Doubt struct {
	Record  lens.Key
	Subject string
	Seen    lens.Cursor
	Source
}

// A Source is the space to which a doubted edit was sent, if that is another. Its device proves the file there, and its cursor is of there.
type Source struct {
	Via string
	// HoldsVia says that its token could fetch all of that space's files.
	HoldsVia bool
	// hidden has the slots that were hidden from that token, since the space which is asked has none of its claims. It is empty if they are unknown.
	hidden string
}

// NewSource returns that of an edit whose token was not sent some slots.
func NewSource(via string, holdsVia bool, hidden []schema.Slot) Source {
	return Source{via, holdsVia, wire.Freeze(wire.AppendList(nil, hidden, func(s *schema.Slot, b []byte) []byte { return wire.AppendUint(b, uint64(*s)) }))}
}

// Hidden returns those slots, if they are known.
func (s *Source) Hidden() (slots []schema.Slot, areKnown bool) {
	r := wire.NewReader(s.hidden)
	slots = wire.ReadList(&r, func(s *schema.Slot, r *wire.Reader) { *s = schema.Slot(r.Uint()) })
	return slots, s.hidden != "" && r.Err() == nil
}

// Append appends the doubt's bytes.
func (d *Doubt) Append(b []byte) []byte {
	return d.appendValue(wire.AppendString(wire.AppendKey(b, d.Record), d.Subject))
}

func (d *Doubt) appendValue(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, d.Seen.Epoch), d.Seen.Position)
	return wire.AppendString(wire.AppendBool(wire.AppendString(b, d.Via), d.HoldsVia), d.hidden)
}

// Read reads those.
func (d *Doubt) Read(r *wire.Reader) {
	*d = Doubt{Record: wire.ReadKey(r), Subject: r.Text(), Seen: lens.Cursor{Epoch: r.Uint(), Position: r.Uint()}}
	if r.More() {
		d.Via, d.HoldsVia = r.Text(), r.Bool()
	}
	if r.More() {
		d.hidden = r.Text()
	}
}

// IsOver reports whether the space to which its edit was sent has proof of the file.
func (d *Doubt) IsOver(v *space.View, hash string) bool {
	f := Read(v, hash)
	return IsProved(v, hash, d.Subject) || f.WasSentBy(d.Subject) || d.HoldsVia && (f.Stored || f.IsWanted())
}

func (d *Doubt) row(hash string) string {
	return wire.Freeze(wire.AppendString(wire.AppendKey([]byte(doubtRow+hash), d.Record), d.Subject))
}

// Put stores the doubt, unless there is one already, whose cursor is the earlier. claims are empty unless its edit has been sent and applied here.
func (d *Doubt) Put(tx *lead.Tx, hash string, claims value.Raw) {
	if claims != "" && d.Claims(tx.View, hash) != claims {
		tx.Put(Rows, claimsRow+hash+d.Subject, string(claims))
	}
	if _, isKnown := tx.Get(Rows, d.row(hash)); !isKnown {
		tx.Put(Rows, d.row(hash), wire.Freeze(d.appendValue(nil)))
	}
}

// Claims returns those of the doubt's subject, or "" once she has proved the file.
func (d *Doubt) Claims(v *space.View, hash string) value.Raw {
	claims, _ := v.Get(Rows, claimsRow+hash+d.Subject)
	return value.Raw(strings.Clone(claims))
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
			var d Doubt
			d.Read(new(wire.NewReader(row[len(doubtRow+hash):] + stored)))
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

// Without returns those that are left once a subject has proved the file.
func (all Doubts) Without(subject string) Doubts {
	isVouchedFor := map[lens.Key]bool{}
	for _, d := range all {
		isVouchedFor[d.Record] = isVouchedFor[d.Record] || d.Subject == subject
	}
	return slices.DeleteFunc(slices.Clone(all), func(d Doubt) bool { return isVouchedFor[d.Record] })
}

// EndDoubts is for a record into which somebody who needs no proof has written the reference.
func EndDoubts(tx *lead.Tx, hash string, record lens.Key) { deleteRows(tx, doubtsAbout(hash, record)) }

// Prove notes that a subject has a file's bytes, or could have fetched them.
func Prove(tx *lead.Tx, hash, subject string) {
	if Read(tx.View, hash).Generation != 0 && !IsProved(tx.View, hash, subject) {
		tx.Put(Rows, proofRow+hash+subject, "")
		tx.Delete(Rows, claimsRow+hash+subject)
	}
}

// WasSentBy reports whether the bytes can have come from nobody but a subject. That is the only proof which release 0.4 has left.
func (f *File) WasSentBy(subject string) bool {
	return f.Stored && f.Uploader == subject && !f.IsShared && len(f.Sources) == 0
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
