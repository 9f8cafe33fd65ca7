package check

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
)

// Limits on what one read does on a replica.
const (
	pageRecords   = 20_000
	sampleRecords = 2000
	// A sample takes at least this many records of a table in each space that it visits, since
	// opening a space costs more than reading a record.
	minShareRecords = 20
	// maxSweep ends a page, or a sample, of records that are slow to read.
	maxSweep = 300 * time.Millisecond
)

// A Place is where a page of the whole cluster ends: after a record, or after a position in a log.
type Place struct {
	Shard uint32      `json:"s,omitempty"`
	Space string      `json:"n,omitempty"`
	Table schema.Slot `json:"t,omitempty"`
	ID    string      `json:"i,omitempty"`
	// Position and Amended are those of a [Review].
	Position uint64 `json:"p,omitempty"`
	Amended  uint64 `json:"a,omitempty"`
	// Unspoiled says that nothing in the space has yet been written through the wrong lenses, so the older versions saw nothing wrong.
	Unspoiled bool `json:"u,omitempty"`
}

func (p Place) String() string {
	text, _ := json.Marshal(p) // it holds only text and whole numbers
	return base64.RawURLEncoding.EncodeToString(text)
}

// ParsePlace reads what [Place.String] wrote, for a cluster of so many shards. "" is the start.
func ParsePlace(text string, shards int) (p Place, err error) {
	if text == "" {
		return p, nil
	}
	data, err := base64.RawURLEncoding.DecodeString(text)
	if err != nil || json.Unmarshal(data, &p) != nil || p.Shard >= uint32(shards) {
		return p, errors.New("after must be the next of an earlier page")
	}
	return p, nil
}

// A Sweep says which of a shard's records to look at: a sample, or the page that follows After.
type Sweep struct {
	Sample bool
	After  Place
	Within time.Duration // if it is set, in place of maxSweep
}

// Swept says how far a sweep got.
type Swept struct {
	Records uint64
	// Next is nil unless records were left out. It is of use only after a page.
	Next *Place
	// Progress is the part of the shard's spaces that are done.
	Progress float64
}

// A found record is live, and in a space.
type found struct {
	*lens.Record
	space  string
	table  schema.Slot
	id     string
	source lens.Source // its space
}

func (f found) values(t *lens.Translator, slots []schema.Slot) []any {
	return t.Values(f.id, f.Record, f.source, slots)
}

// run visits records of some tables. A sample takes the spaces in random order, and the first
// records of each, so that one large space does not stand for all.
func (s Sweep) run(r *space.Reader, tables []schema.Slot, visit func(found)) (swept Swept) {
	tables = slices.Compact(slices.Sorted(slices.Values(tables)))
	if len(tables) == 0 {
		return Swept{Progress: 1}
	}
	names, room, deadline := slices.Collect(r.Spaces("")), pageRecords, time.Now().Add(cmp.Or(s.Within, maxSweep))
	if s.Sample {
		room = sampleRecords
		rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	}
	for i, name := range names {
		if name < s.After.Space {
			continue
		}
		view := r.Space(name)
		for j, table := range tables {
			at := Place{Shard: s.After.Shard, Space: name, Table: table}
			if name == s.After.Space && table < s.After.Table {
				continue
			} else if name == s.After.Space && table == s.After.Table {
				at.ID = s.After.ID
			}
			share := room
			if s.Sample {
				share = min(room, max(room/(len(names)-i)/(len(tables)-j), minShareRecords))
			}
			late := false
			for id, record := range view.Scan(table, at.ID) {
				if late = swept.Records > 0 && time.Now().After(deadline); late || share == 0 {
					swept.Next = &at
					break
				}
				at.ID, share, room = id, share-1, room-1
				if record.IsLive() {
					swept.Records++
					visit(found{record, name, table, id, view})
				}
			}
			if late || swept.Next != nil && room == 0 {
				swept.Progress = float64(i) / float64(len(names))
				return swept
			}
		}
	}
	swept.Progress = 1
	return swept
}
