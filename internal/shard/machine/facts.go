package machine

import (
	"cmp"
	"encoding/json"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/shapeshift-sync/shapeshift/internal/shard/command"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/internal/shard/store"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// The names of a shard's stored facts.
const (
	factCatalog = "catalog " // and a revision -> schema.Entry as JSON
	factState   = "state"    // the lineage, the bounds, and what has been imported
)

// loadings counts the times that any replica of the process has been loaded.
var loadings atomic.Uint64

func encodeState(f *space.Facts) store.Fact {
	b := new(command.Epochs(f.Epochs)).Append(nil)
	for _, bound := range f.Bounds {
		b = wire.AppendUint(b, bound)
	}
	return store.Fact{Name: factState, Value: wire.Freeze(wire.AppendBool(wire.AppendString(b, f.Backup), f.Importing))}
}

func decodeState(stored string) (space.Facts, error) {
	f := space.Facts{Bounds: space.Unbounded}
	if stored == "" {
		return f, nil
	}
	r := wire.NewReader(stored)
	(*command.Epochs)(&f.Epochs).Read(&r)
	f.Bounds, f.Backup, f.Importing = space.Bounds{r.Uint(), r.Uint(), r.Uint()}, command.Backup(r.Text()), r.Bool()
	return f, r.End()
}

// load reads the shard's facts, and tells upkeep of each space.
func (m *machine) load() error {
	snapshot := m.shard.Snapshot()
	f, unreadable := decodeState(snapshot.Fact(factState))
	var entries []schema.Entry
	m.digest = 0
	for stored := range snapshot.Facts(factCatalog) {
		m.digest = xxh3.HashStringSeed(stored, m.digest)
		entries = append(entries, schema.Entry{})
		unreadable = cmp.Or(unreadable, json.Unmarshal([]byte(stored), &entries[len(entries)-1]))
	}
	m.store.Forget(m.id)
	for name := range snapshot.Spaces("") {
		if !f.Importing && !f.Bounds.Reached(command.Frozen, name) {
			m.store.Note(m.id, name, snapshot.Space(name).Header, 0, 0)
		}
	}
	m.replica.FindStaged(snapshot)
	if err := snapshot.Close(); space.Is(err, store.ErrUnreadable) || err == nil && unreadable != nil {
		return store.Corrupt(cmp.Or(err, unreadable))
	} else if err != nil {
		return err
	}
	catalog, err := schema.Replay(entries)
	if err != nil {
		return err
	}
	if f.Translator, err = m.store.compile(catalog, m.digest); err != nil {
		return err
	}
	f.Loading = loadings.Add(1)
	m.adopt(f)
	m.store.config.Observer.Skipped(m.id)
	m.compactHandedOver()
	return nil
}

// adopt shows new facts to readers, which must come before they are stored.
func (m *machine) adopt(f space.Facts) {
	f.Resolver = m.store.resolverOf(f.Translator, f.Epochs)
	m.replica.SetFacts(&f)
}

// setState adopts and stores new facts, other than a catalog.
func (m *machine) setState(index uint64, f space.Facts) error {
	m.adopt(f)
	return m.shard.SetFacts(index, encodeState(&f))
}

func (m *machine) evolve(index uint64, c *command.Catalog) error {
	f := *m.replica.Facts()
	var entry schema.Entry
	if err := json.Unmarshal([]byte(c.JSON), &entry); err != nil || entry.Revision != f.Revision()+1 {
		return err
	}
	catalog, err := f.Translator.Catalog().Apply(entry)
	if err != nil {
		return err
	}
	m.digest = xxh3.HashStringSeed(c.JSON, m.digest)
	if f.Translator, err = m.store.compile(catalog, m.digest); err != nil {
		return err
	}
	m.adopt(f)
	m.store.config.Observer.Evolved(f.Translator)
	return m.shard.SetFacts(index, store.Fact{Name: factCatalog + store.Number(entry.Revision), Value: c.JSON})
}

// addEpochs appends to the lineage the epochs that it lacks. A node that has missed the latest recovery can add none, since
// the shard already has its last.
func (m *machine) addEpochs(index uint64, epochs command.Epochs) (command.Refusal, error) {
	f := *m.replica.Facts()
	if f.Importing { // the backup's lineage must come first
		return command.Restoring, nil
	} else if len(epochs) == 0 || slices.Contains(f.Epochs, epochs[len(epochs)-1]) {
		return command.NotRefused, nil
	}
	f.Epochs = Lineage(f.Epochs, epochs)
	return command.NotRefused, m.setState(index, f)
}

// Lineage returns some epochs followed by those of some later ones that they lack.
func Lineage(earlier, later []uint64) []uint64 {
	all := slices.Clone(earlier)
	for _, epoch := range later {
		if !slices.Contains(all, epoch) {
			all = append(all, epoch)
		}
	}
	return all
}
