package stored

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A loose record is usually stored under a key of its own. But a B-tree writes a page for each such key, and catching up changes hundreds
// in a commit. So those are appended in batches, which count over the keys, and a later one over an earlier. Packing ends that again.

// batchBytes is the size at which a batch is cut, since a B-tree writes a value again whenever it gets a neighbour.
const batchBytes = 16 << 10

// fewRecords is how many loose records get keys of their own again after packing. A test lowers it.
var fewRecords = 512

// saved says how the storage holds the loose records.
type saved struct {
	keyed      map[lens.Key]bool // those that have a key of their own
	batches    []uint64          // in order
	batchBytes int
}

// A Backlog is what there is to pack.
type Backlog struct {
	// Records counts those that are loose, and Unsaved those that have changed since the last [Records.Save].
	Records, Unsaved int
	// Bytes is how much a launch would have to load.
	Bytes      int
	HasBatches bool
}

// Backlog returns what there is to pack.
func (s *Records) Backlog() Backlog {
	s.encodeChanged()
	return Backlog{len(s.loose), len(s.unsaved), max(s.looseBytes, s.batchBytes), len(s.batches) > 0}
}

// LoadLoose takes what [Writer.Loose] was given.
func (s *Records) LoadLoose(key lens.Key, body string) error {
	s.keyed[key] = true
	return s.load(key, body)
}

func (s *Records) load(key lens.Key, body string) error {
	if body != "" {
		if err := wire.DecodeRecord(body, &s.scratch); err != nil {
			return err
		}
		s.noteRelations(key, &s.scratch)
	}
	s.looseBytes += len(body) - len(s.loose[key])
	s.loose[key] = body
	return nil
}

// LoadBatch takes, in order, what [Writer.Batch] was given. It comes after the other loose records.
func (s *Records) LoadBatch(number uint64, data string) error {
	s.batches, s.batchBytes = append(s.batches, number), s.batchBytes+len(data)
	r := wire.NewReader(data)
	for r.More() {
		key, isLoose, body := wire.ReadKey(&r), r.Bool(), r.Text()
		if !isLoose {
			s.dropLoose(key)
		} else if err := s.load(key, body); err != nil {
			return err
		}
	}
	return r.Done()
}

// Save writes the records that have changed, as loose ones. It begins to make batches if there are at least so many, and the space has pages.
func (s *Records) Save(w Writer, many int) {
	s.encodeChanged()
	if s.deleteReplaced(w); !s.HasPages() {
		s.dissolveBatches(w)
	} else if s.isSpilled {
		s.saveHead(w)
	}
	switch {
	case len(s.unsaved) == 0:
		return
	case len(s.batches) > 0 || len(s.unsaved) >= many && s.HasPages():
		s.saveInBatches(w)
	default:
		s.saveUnderKeys(w)
	}
	s.unsaved = map[lens.Key]bool{}
}

func (s *Records) saveUnderKeys(w Writer) {
	for key := range s.unsaved {
		if body, isLoose := s.loose[key]; isLoose {
			s.keyed[key] = true
			w.Loose(key, append(make([]byte, 0, len(body)), body...))
		} else if s.keyed[key] {
			delete(s.keyed, key)
			w.Loose(key, nil)
		}
	}
}

func (s *Records) saveInBatches(w Writer) {
	left, batch := len(s.unsaved), []byte(nil)
	for key := range s.unsaved {
		if batch == nil && left > 1 {
			batch = make([]byte, 0, batchBytes+batchBytes/8)
		}
		body, isLoose := s.loose[key]
		batch = wire.AppendString(wire.AppendBool(wire.AppendKey(batch, key), isLoose), body)
		if left--; left == 0 || len(batch) >= batchBytes {
			var number uint64
			if len(s.batches) > 0 {
				number = s.batches[len(s.batches)-1] + 1
			}
			w.Batch(number, batch)
			s.batches, s.batchBytes, batch = append(s.batches, number), s.batchBytes+len(batch), nil
		}
	}
}

// dissolveBatches deletes them, and leaves every record to be saved again that they may have had.
func (s *Records) dissolveBatches(w Writer) {
	if len(s.batches) == 0 {
		return
	}
	for _, number := range s.batches {
		w.Batch(number, nil)
	}
	s.batches, s.batchBytes = nil, 0
	for key := range s.keyed {
		s.unsaved[key] = true
	}
	for key := range s.loose {
		s.unsaved[key] = true
	}
}
