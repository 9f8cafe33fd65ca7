package judge

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Case is all that a judge has been told of a space, as JSON can hold it.
type Case struct {
	Space string `json:"space"`
	// First is the revision of the catalog that the first edit found.
	First    uint64      `json:"first"`
	Edits    []caseEdit  `json:"edits"`
	Excluded []lens.Key  `json:"excluded,omitempty"`
	Records  []caseEntry `json:"records"`
	// Conflicts has each once for every author who was sent it.
	Conflicts []caseEntry `json:"conflicts,omitempty"`
}

type caseEdit struct {
	lens.Numbered
	Author   string `json:"author"`
	Version  uint32 `json:"version"`
	Position uint64 `json:"position"`
	Rejected bool   `json:"rejected,omitempty"`
	Body     []byte `json:"body"`
	// Ops are the body in its author's words, for people to read.
	Ops []lens.NamedOp `json:"ops"`
}

// A caseEntry is a record or one of its conflicts, in the bytes of the device protocol.
type caseEntry struct {
	lens.Key
	Author string `json:"author,omitempty"`
	Bytes  []byte `json:"bytes"`
}

// Case returns what [Judge.Judge] would judge, to be judged later.
func (j *Judge) Case(records *lens.State) *Case {
	j.mu.Lock()
	defer j.mu.Unlock()
	c := &Case{Space: j.Space, First: j.First.Catalog().Revision(), Excluded: slices.Collect(maps.Keys(j.excluded))}
	for _, e := range j.inOrder() {
		filed := caseEdit{Numbered: e.Numbered, Author: e.author, Version: e.version, Position: e.position, Rejected: e.rejected, Body: []byte(e.body)}
		for _, o := range new(*e).decode() {
			named := j.Last.Describe(e.version, o.Op)
			named.Base = j.Last.Bases(e.version, o.Op)
			filed.Ops = append(filed.Ops, named)
		}
		c.Edits = append(c.Edits, filed)
	}
	for key, r := range records.All {
		c.Records = append(c.Records, caseEntry{Key: key, Bytes: wire.AppendRecord(nil, r)})
	}
	for key, conflicts := range j.conflicts {
		for _, known := range conflicts {
			for author, knows := range map[string]bool{known.Lost.Author: known.lostKnows, known.Won.Author: known.wonKnows} {
				if knows {
					c.Conflicts = append(c.Conflicts, caseEntry{key, author, wire.AppendConflict(&known.Conflict, nil)})
				}
			}
		}
	}
	return c
}

// Judge is [Judge.Judge] for a case. It fails if the case is damaged.
func (c *Case) Judge(config Config) (Tally, error) {
	j, records := New(config), lens.NewState(config.Last)
	for _, e := range c.Edits {
		j.Made(e.Author, e.Numbered, e.Version, string(e.Body))
		j.Decided(e.Numbered, e.Position, e.Rejected)
	}
	for _, key := range c.Excluded {
		j.Exclude(key)
	}
	for _, entry := range c.Records {
		r := new(lens.Record)
		if err := wire.DecodeRecord(string(entry.Bytes), r); err != nil {
			return Tally{}, fmt.Errorf("the record %q: %w", entry.ID, err)
		}
		records.Put(entry.Key, r)
	}
	for _, entry := range c.Conflicts {
		var sent lens.Conflict
		in := wire.NewReader(string(entry.Bytes))
		if wire.ReadConflict(&sent, &in); in.Done() != nil {
			return Tally{}, fmt.Errorf("a conflict of %q: %w", entry.ID, in.Done())
		}
		j.tell(entry.Author, entry.Key, sent)
	}
	return j.Judge(records), nil
}
