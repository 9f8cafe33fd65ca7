package decide

import (
	"iter"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A sender is what the receipt of a trespass has besides its verdict, since no log entry or kept edit says that.
type sender struct {
	Author  string
	Version uint32
	Time    uint64 // Unix milliseconds
}

func (s *sender) append(b []byte) []byte {
	return wire.AppendUint(wire.AppendUint(wire.AppendString(b, s.Author), s.Version), s.Time)
}

// A Trespass is consecutive edits that were rejected because their subject may not write to the space. They took no position.
type Trespass struct {
	Subject string
	Writer  uint64
	sender
	wire.Verdict
}

// Trespasses ranges over a space's trespasses, each with a key, in order of key from the one after that given. It leaves out those
// of strangers, since any token could fill the list with them.
func Trespasses(v *space.View, after string) iter.Seq2[string, *Trespass] {
	return func(yield func(string, *Trespass) bool) {
		isMember := map[string]bool{}
		for row, stored := range v.Rows(verdictRows, "", after+"\x00") {
			key, r := wire.NewReader(row), wire.NewReader(stored)
			found := Trespass{Subject: key.Text(), Writer: key.Uint()}
			if found.Verdict.Read(&r); !r.Bool() {
				continue
			} else if _, isKnown := isMember[found.Subject]; !isKnown {
				isMember[found.Subject] = hasHadAccess(v, found.Subject)
			}
			if !isMember[found.Subject] {
				continue
			}
			found.sender = sender{r.Text(), r.Uint32(), r.Uint()}
			if v.Unreadable(r.End()); v.Err() != nil || !yield(row, &found) {
				return
			}
		}
	}
}

// hasHadAccess reports whether a space has applied any edit of a subject's, or keeps one.
func hasHadAccess(v *space.View, subject string) bool {
	var s standing
	if v.Decode(standingRows, subject, s.read); s.kept > 0 {
		return true
	}
	for row := range v.Rows(WriterRows, wire.Freeze(wire.AppendString(nil, subject)), "") {
		key := wire.NewReader(row)
		if rs := readReceipts(v, key.Text(), key.Uint()); rs.expired.Position != 0 || len(rs.spans(0, 1)) > 0 {
			return true
		}
	}
	return false
}
