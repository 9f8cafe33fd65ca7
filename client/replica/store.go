package replica

import (
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A Store holds a replica's records. Most of its methods are those of a [lens.State]. But it may keep a record elsewhere than in memory,
// so one that has been changed must be put again. Only the conflicts of the one that Install has just returned need not be.
type Store interface {
	lens.Space
	Translator() *lens.Translator
	SetTranslator(*lens.Translator)
	Put(lens.Key, *lens.Record)
	Install(*lens.Step) *lens.Record
	All(yield func(lens.Key, *lens.Record) bool)
	Notable(yield func(lens.Key, *lens.Record) bool)

	// PutBody puts a record as it is on the wire.
	PutBody(key lens.Key, body string) error
	// Draft returns a store that can change without this one, and has the records that pass a test. With no test it has none.
	Draft(keeps func(lens.Key) bool) Store
}

// memory is a store that has every record decoded.
type memory struct{ *lens.State }

func (m memory) PutBody(key lens.Key, body string) error {
	record := new(lens.Record)
	err := wire.DecodeRecord(body, record)
	if err == nil {
		m.Put(key, record)
	}
	return err
}

func (m memory) Draft(keeps func(lens.Key) bool) Store {
	draft := memory{lens.NewState(m.Translator())}
	for key, record := range m.All {
		if keeps != nil && keeps(key) {
			draft.Put(key, record.Clone())
		}
	}
	return draft
}

// Get is [lens.Translator.Get], in the replica.
func (r *Replica) Get(version uint32, collection, id string) (map[string]any, []lens.Untranslated) {
	return r.Translator().Get(version, collection, id, r.Store)
}

// List is [lens.Translator.List], in the replica.
func (r *Replica) List(version uint32, collection string) []map[string]any {
	return r.Translator().List(version, collection, r.Store)
}

// State returns the records of a replica that [New] has made.
func (r *Replica) State() *lens.State { return r.Store.(memory).State }
