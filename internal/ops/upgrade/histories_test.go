package upgrade

import (
	"bytes"
	"encoding/gob"
	"encoding/json"
	"errors"
	"flag"
	"io"
	"os"
	"regexp"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/ops/upgrade/cells"
	oldlens "github.com/shapeshift-sync/shapeshift/internal/release01/lens"
	oldschema "github.com/shapeshift-sync/shapeshift/internal/release01/schema"
	oldwire "github.com/shapeshift-sync/shapeshift/internal/release01/wire"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/wire"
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
		c := newConverter(both, resolve.New(both.New, resolve.Lineage{1}))
		for r := oldwire.NewReader(string(state.Records)); r.More(); {
			key, record := oldwire.ReadKey(&r), new(oldlens.Record)
			must.Get(0, oldwire.DecodeRecord(r.Text(), record))
			c.add(key, record, "")
		}
		for r := oldwire.NewReader(string(state.Conflicts)); r.More(); {
			var conflict oldlens.Conflict
			oldwire.ReadConflict(&conflict, &r)
			c.open(&conflict)
		}
		if !yield(state.Name, c) {
			return
		}
	}
}

// stored returns the converted records after a trip through their bytes.
func stored(c *converter) *lens.State {
	now := lens.NewState(c.New)
	for key, r := range c.records {
		ledger, stored := c.resolver.Pack(key.Table, r), new(lens.Record)
		must.Get(0, wire.DecodeRecord(string(wire.AppendRecord(nil, &r.Record)), stored))
		for range c.resolver.Claims(key.Table, must.Get(resolve.Open(*stored, ledger))) { // to derive them takes each step of the history
		}
		now.Put(key, stored)
	}
	return now
}

// knownStops are in docs/known-issues.md.
var knownStops = regexp.MustCompile(`^items (3|15),|^items: an item has come back to its record, and an old app adds`)

func TestEveryRecordedStateReadsAsItDid(t *testing.T) {
	count := 0
	for name, c := range recorded {
		if err := c.compare(stored(c)); err != nil && !knownStops.MatchString(name) {
			t.Errorf("%s: %v", name, err)
		}
		count++
	}
	if t.Logf("%d states", count); count < 2000 {
		t.Errorf("only %d states were recorded", count)
	}
}

func TestTheCheckFindsARecordThatWouldReadOtherwise(t *testing.T) {
	for _, c := range recorded {
		now := stored(c)
		r := now.Record(c.keys[0].Table, c.keys[0].ID)
		if len(r.Cells) == 0 {
			continue
		}
		r.Cells = nil
		if !errors.Is(c.compare(now), ErrDiffers) {
			t.Error("a record without its cells has passed the check")
		}
		break
	}
}
