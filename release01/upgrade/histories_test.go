package upgrade

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
	oldlens "github.com/shapeshift-sync/shapeshift/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/release01/schema"
	"github.com/shapeshift-sync/shapeshift/release01/upgrade/cells"
	oldwire "github.com/shapeshift-sync/shapeshift/release01/wire"
)

var histories = flag.String("histories", "testdata/histories.zst", "what testdata/record.go has written")

// recorded ranges over the recorded states of release 0.1, each as a converter that has converted it.
func recorded(yield func(string, *converter) bool) {
	unpacker := must.Get(zstd.NewReader(bytes.NewReader(must.Get(os.ReadFile(*histories)))))
	defer unpacker.Close()
	in, both := gob.NewDecoder(unpacker), cells.Converter{Epoch: 1}
	for {
		var state struct {
			Name                        string
			Catalog, Records, Conflicts []byte
		}
		err := in.Decode(&state)
		if err == io.EOF {
			return
		} else if must.Get(0, err); state.Catalog != nil {
			var entries []oldschema.Entry
			must.Get(0, json.Unmarshal(state.Catalog, &entries))
			both.Old = must.Get(oldlens.New(must.Get(oldschema.Replay(entries))))
			both.New = must.Get(cells.Translator(both.Old))
		}
		c := &converter{Converter: both, resolver: resolve.New(both.New, resolve.Lineage{1}), conflicts: map[oldwire.Key][]oldlens.Conflict{}}
		records := map[oldwire.Key]*oldlens.Record{}
		for r := oldwire.NewReader(string(state.Records)); r.More(); {
			key, record := oldwire.ReadKey(&r), new(oldlens.Record)
			records[key] = must.Get(record, oldwire.DecodeRecord(r.Text(), record))
		}
		for r := oldwire.NewReader(string(state.Conflicts)); r.More(); {
			var conflict oldlens.Conflict
			oldwire.ReadConflict(&conflict, &r)
			key := oldwire.Key{Table: conflict.Table, ID: conflict.ID}
			c.conflicts[key] = append(c.conflicts[key], conflict)
		}
		c.all = maps.All(records)
		c.hold()
		if !yield(state.Name, c) {
			return
		}
	}
}

func TestEveryRecordedStateReadsAsItDid(t *testing.T) {
	count := 0
	for name, c := range recorded {
		now := stored(c)
		if err := c.compare(now); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		for _, v := range c.New.Catalog().Versions() {
			for _, collection := range v.Collections() {
				was, is := c.Old.Rows(v.Number, collection, c.was), c.New.Rows(v.Number, collection, now)
				// Two of its items showed one id, and 0.1 gave the second another row id in each version. It now has one in all.
				if name == "items 291, after step 13" && v.Number == 2 && len(was) == len(is) {
					for i := range was {
						if !slices.ContainsFunc(is, func(row lens.Row) bool { return row.Document["value"] == was[i].Document["value"] }) {
							t.Errorf("%s: the row %s is lost", name, was[i].ID)
						}
					}
				} else if !slices.EqualFunc(was, is, func(a oldlens.Row, b lens.Row) bool { return reflect.DeepEqual(a.Document, b.Document) }) {
					t.Errorf("%s: the rows of %s at version %d were %v, and are %v", name, collection, v.Number, was, is)
				}
			}
		}
		count++
	}
	if t.Logf("%d states", count); count < 2000 {
		t.Errorf("only %d states were recorded", count)
	}
}

// stored returns the converted records after a trip through their bytes.
func stored(c *converter) *lens.State {
	now := lens.NewState(c.New)
	for old, was := range c.all {
		key, r := cells.Key(old), c.wholeRecord(old, was, "")
		ledger, stored := c.resolver.Pack(key.Table, r), new(lens.Record)
		must.Get(0, wire.DecodeRecord(string(wire.AppendRecord(nil, &r.Record)), stored))
		for range c.resolver.Claims(key.Table, must.Get(resolve.Open(*stored, ledger))) { // to derive them takes each step of the history
		}
		now.Put(key, stored)
	}
	return now
}

func TestTheCheckFindsARecordThatWouldReadOtherwise(t *testing.T) {
	for name, c := range recorded {
		if !strings.HasPrefix(name, "words ") {
			continue
		}
		now := stored(c)
		for key := range c.all {
			now.Record(schema.Slot(key.Table), key.ID).Cells = nil
		}
		if !errors.Is(c.compare(now), ErrDiffers) {
			t.Errorf("%s: records without their cells have passed the check", name)
		}
	}
}

// isSameMark reports whether two marks are on one field, and offer the same values from the same writers, under the same names.
// A cell of all an array's forms may have taken the place of the writer's own, and the mark then names nobody.
func isSameMark(a oldlens.Untranslated, b lens.Untranslated) bool {
	return a.Field == b.Field && slices.EqualFunc(a.Written, b.Written, func(x oldlens.Write, y lens.NamedWrite) bool {
		_, was, _ := strings.Cut(x.Field, ".")
		_, is, _ := strings.Cut(y.Field, ".")
		return (x.Field == y.Field && x.Author == y.Author || y.Position == 0 && was == is) && reflect.DeepEqual(x.Value, y.Value)
	})
}

func TestMarksInsideMergedItemsStayAsTheyWere(t *testing.T) {
	count := 0
	for name, c := range recorded {
		if name != "items 15, after step 8" {
			continue
		}
		now := stored(c)
		for key, was := range c.all {
			_, before := c.Old.View(1, key.Table, key.ID, was, c.was)
			_, after := c.New.View(1, schema.Slot(key.Table), key.ID, now.Record(schema.Slot(key.Table), key.ID), now)
			if count += len(before); !slices.EqualFunc(before, after, isSameMark) {
				t.Errorf("the marks %v have become %v", before, after)
			}
		}
	}
	if count == 0 {
		t.Error("the state has no mark")
	}
}

// The random migrations turn null into "?" or 1, and cannot read those back. Release 0.1 marked some such stand-ins.
func TestNoRecordedMarkOfAWrittenValueIsLost(t *testing.T) {
	isWritten := func(w oldlens.Write) bool {
		return w.Value != nil && strings.Trim(fmt.Sprint(w.Value), "?,") != "" && w.Value != 1.0
	}
	gained := map[string]bool{}
	for name, c := range recorded {
		now := stored(c)
		for key, was := range c.all {
			for _, v := range c.New.Catalog().Versions() {
				_, before := c.Old.View(v.Number, key.Table, key.ID, was, c.was)
				_, after := c.New.View(v.Number, schema.Slot(key.Table), key.ID, now.Record(schema.Slot(key.Table), key.ID), now)
				for _, mark := range before {
					isInItem := len(strings.Split(mark.Field, ".")) > 2 // an array, an index and a field
					isKept := func(u lens.Untranslated) bool {          // a whole field offers the merged value, and no longer each write
						return isSameMark(mark, u) || u.Field == mark.Field && !isInItem
					}
					if slices.ContainsFunc(mark.Written, isWritten) && !slices.ContainsFunc(after, isKept) {
						t.Errorf("%s: version %d has lost the mark %v, and has %v", name, v.Number, mark, after)
					}
				}
				for _, mark := range after {
					if !slices.ContainsFunc(before, func(u oldlens.Untranslated) bool { return u.Field == mark.Field }) {
						gained[name+": "+mark.Field] = true
					}
				}
			}
		}
	}
	if delete(gained, "items 3, after step 8: rows.0.id"); len(gained) > 0 { // journal/marks-inside-items.md counts that one
		t.Errorf("these marks are new: %q", slices.Sorted(maps.Keys(gained)))
	}
}
