// Package upgrade reads a Go client's storage of release 0.1, and gives its contents in the terms of this release. No other part
// of the client reads an old byte.
//
// It needs no network. So it cannot know the homes and the hidden ids that the server's conversion gave, and its ops are provisional.
package upgrade

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	oldexpr "github.com/shapeshift-sync/shapeshift/release01/expr"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

// A Store is what an old storage held. Its identity, catalog, bundles and reserve are not here, since their form has not changed.
type Store struct {
	Spaces map[string]*Space
	Edits  []*Edit
	// Dismissed has the [NameOfEdits] of each conflict that the app was done with.
	Dismissed map[string]bool
	// Replaced are the keys that these come from, and those that this release has no use for.
	Replaced []string
}

// A Space is the device's copy of one space.
type Space struct {
	Records *lens.State
	// Cursor is how far they are current.
	Cursor lens.Cursor
	// Former is nil unless they are from before a restore, and then has the fingerprints of the versions that wrote them.
	Former map[uint32]string

	was  *oldlens.State
	keys []lens.Key
}

type reader struct {
	Store
	cells.Converter
	stored map[string][]byte
	keys   []string // in order
	author string
	// arrived has the space of each record that has come from another.
	arrived map[identified]string
}

// An identified is one of the records that have had an id.
type identified struct {
	lens.Key
	identity uint64
}

func homeOf(identity uint64) string { return lens.ConvertedHome + strconv.FormatUint(identity, 36) }

// Read converts all of a storage, for an app that has a bundle. It changes nothing.
func Read(stored map[string][]byte, bundle schema.Bundle) (*Store, error) {
	var identity struct {
		Author string
		Epoch  uint64
	}
	if err := json.Unmarshal(stored["identity"], &identity); err != nil {
		return nil, err
	}
	r := &reader{stored: stored, keys: slices.Sorted(maps.Keys(stored)), author: identity.Author, arrived: map[identified]string{}}
	r.Epoch, r.Spaces, r.Dismissed = identity.Epoch, map[string]*Space{}, map[string]bool{}
	if err := r.compile(bundle); err != nil {
		return nil, err
	}
	for _, step := range []func() error{r.spaces, r.conflicts, r.edits} {
		if err := step(); err != nil {
			return nil, err
		}
	}
	r.Replaced = slices.DeleteFunc(r.keys, func(key string) bool {
		kind, _, _ := strings.Cut(key, "/")
		return slices.Contains([]string{"identity", "catalog", "bundle", "~reserve"}, kind)
	})
	return &r.Store, nil
}

// each reads the keys of a kind, in order, and stops at the first error.
func (r *reader) each(kind string, read func(name string, data []byte) error) error {
	for _, key := range r.keys {
		if name, ok := strings.CutPrefix(key, kind+"/"); ok {
			if err := read(name, r.stored[key]); err != nil {
				return fmt.Errorf("%q: %w", key, err)
			}
		}
	}
	return nil
}

// compile gives both releases the server's catalog, the app's bundle, and as much of each other bundle as agrees with those.
func (r *reader) compile(bundle schema.Bundle) error {
	catalog := oldschema.NewCatalog()
	addEntry := func(_ string, data []byte) (err error) {
		var entry oldschema.Entry
		if err = json.Unmarshal(data, &entry); err == nil {
			catalog, err = catalog.Apply(entry)
		}
		return err
	}
	addBundle := func(_ string, data []byte) error {
		var b oldschema.Bundle
		err := json.Unmarshal(data, &b)
		if unusable := slices.IndexFunc(b.Versions, func(v *oldschema.Version) bool {
			known := catalog.Version(v.Number)
			return v.Level > oldexpr.Level || known != nil && known.Fingerprint != v.Fingerprint
		}); unusable >= 0 {
			b.Versions = b.Versions[:unusable]
		}
		catalog = catalog.WithBundle(oldschema.Bundle{Versions: b.Versions})
		return err
	}
	own, err := json.Marshal(bundle)
	if err = cmp.Or(err, r.each("catalog", addEntry)); err != nil {
		return err
	} else if err = cmp.Or(addBundle("", own), r.each("bundle", addBundle)); err != nil {
		return err
	}
	r.Converter, err = converterOf(catalog, r.Epoch)
	return err
}

func converterOf(catalog *oldschema.Catalog, epoch uint64) (c cells.Converter, err error) {
	var bundle schema.Bundle
	versions, err := json.Marshal(catalog.Versions())
	if c.Epoch, err = epoch, cmp.Or(err, json.Unmarshal(versions, &bundle.Versions)); err == nil {
		c.Old, err = oldlens.New(catalog)
	}
	if err == nil {
		c.New, err = cells.Translator(c.Old)
	}
	if err == nil {
		c.New, err = lens.New(c.New.Catalog().WithBundle(bundle))
	}
	return c, err
}

func (r *reader) spaces() error {
	if err := cmp.Or(r.each("space", r.readSpace), r.each("record", r.readRecord)); err != nil {
		return err
	}
	for name, s := range r.Spaces {
		for _, key := range s.keys {
			old := r.oldRecord(name, key)
			record := &lens.Record{Born: old.Born, Arrived: old.Arrived, Cells: r.Cells(key, old)}
			if r.arrived[identified{key, old.Identity(name)}] != "" {
				record.Home = homeOf(old.Identity(name))
			}
			s.Records.Put(key, record)
		}
	}
	return nil
}

func (r *reader) readSpace(name string, data []byte) error {
	var at struct {
		Cursor, FormerCursor, FormerEpoch uint64
		Former                            map[uint32]string
	}
	err := json.Unmarshal(data, &at)
	s := &Space{Records: lens.NewState(r.New), Former: at.Former, was: oldlens.NewState(r.Old)}
	if at.Former == nil && at.Cursor != 0 {
		s.Cursor = lens.Cursor{Epoch: r.Epoch, Position: at.Cursor}
	} else if at.Former != nil && at.FormerEpoch != 0 {
		s.Cursor = lens.Cursor{Epoch: at.FormerEpoch, Position: at.FormerCursor}
	}
	r.Spaces[name] = s
	return err
}

func (r *reader) readRecord(name string, data []byte) error {
	space, rest, _ := strings.Cut(name, "/")
	slot, id, _ := strings.Cut(rest, "/")
	table, err := strconv.ParseUint(slot, 16, 32)
	old := new(oldlens.Record)
	if err = cmp.Or(err, oldwire.DecodeRecord(string(data), old)); err != nil || r.Spaces[space] == nil {
		return err
	}
	s, key := r.Spaces[space], lens.Key{Table: schema.Slot(table), ID: id}
	s.keys = append(s.keys, key)
	if s.was.Put(oldschema.Slot(table), id, old); old.Arrived != 0 {
		r.arrived[identified{key, old.Identity(space)}] = space
	}
	return nil
}

// oldRecord returns a stored record, or nil.
func (r *reader) oldRecord(space string, key lens.Key) *oldlens.Record {
	if s := r.Spaces[space]; s != nil {
		return s.was.Record(oldschema.Slot(key.Table), key.ID)
	}
	return nil
}
