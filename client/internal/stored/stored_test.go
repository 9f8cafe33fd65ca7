package stored

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

var (
	apps   = must.Get(lens.New(must.Get(migration.Catalog("../../../examples/fernhollow/migrations"))))
	photos = apps.Catalog().Version(1).Table("inspections.photos")
)

// A disk is a [Writer].
type disk struct {
	loose   map[lens.Key]string
	batches map[uint64]string
	pages   map[uint32]string
	head    []byte
}

func put[K comparable](into map[K]string, key K, data []byte) {
	if into[key] = string(data); data == nil {
		delete(into, key)
	}
}

func (d *disk) Loose(key lens.Key, body []byte)  { put(d.loose, key, body) }
func (d *disk) Batch(number uint64, data []byte) { put(d.batches, number, data) }
func (d *disk) Page(number uint32, data []byte)  { put(d.pages, number, data) }
func (d *disk) Head(data []byte)                 { d.head = data }

func (d *disk) launch(t *rapid.T) *Records {
	s := New(apps, func(number uint32) (string, bool) { return d.pages[number], d.pages[number] != "" })
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	if d.head != nil {
		check(s.LoadHead(d.head))
	}
	for key, body := range d.loose {
		check(s.LoadLoose(key, body))
	}
	for _, number := range slices.Sorted(maps.Keys(d.batches)) {
		check(s.LoadBatch(number, d.batches[number]))
	}
	return s
}

// byMark is an indexer whose indexes have the mark of each record.
type byMark struct{}

func (byMark) Signature() string  { return "1" }
func (byMark) Index(string) Index { return byMark{} }
func (byMark) Table() schema.Slot { return photos.Slot }
func (byMark) Entry(id string, r *lens.Record) (key, value string) {
	return markOf(r) + id, id
}

func markOf(r *lens.Record) string { return r.Text(photos.Fields[0].Slot)[:10] }

func cell(slot schema.Slot, text string) lens.Cell {
	return lens.Cell{Stamp: lens.Stamp{Position: 1}, Set: lens.Set{Slot: slot, Value: must.Get(value.Encode(text))}}
}

// A trial does the same to stored records and to a plain state.
type trial struct {
	*disk
	records *Records
	want    *lens.State
	marks   int
}

func (x *trial) newRecord(t *rapid.T) *lens.Record {
	x.marks++
	text := fmt.Sprintf("mark%06d%s", x.marks, strings.Repeat(".", rapid.SampledFrom([]int{0, 3000}).Draw(t, "size")))
	parent := rapid.SampledFrom([]string{"a", "b"}).Draw(t, "parent")
	return &lens.Record{Born: 1, Arrived: uint64(x.marks % 7 / 6), Cells: []lens.Cell{cell(photos.Fields[0].Slot, text), cell(photos.Link.Slot, parent)}}
}

func drawKey(t *rapid.T) lens.Key {
	return lens.Key{Table: photos.Slot, ID: fmt.Sprint(rapid.IntRange(0, 40).Draw(t, "id"))}
}

func (x *trial) change(t *rapid.T) {
	for range rapid.IntRange(1, 12).Draw(t, "changes") {
		key, r := drawKey(t), x.newRecord(t)
		if rapid.IntRange(0, 3).Draw(t, "stays") == 0 {
			x.records.Put(key, nil)
			x.want.Put(key, nil)
		} else {
			x.records.Put(key, r.Clone())
			x.want.Put(key, r)
		}
	}
	x.records.Save(x.disk, 5)
}

// download brings some records again as they were, and some new ones. It may be given up.
func (x *trial) download(t *rapid.T) {
	from, keeps, want := drawKey(t).ID, (func(lens.Key) bool)(nil), lens.NewState(apps)
	if rapid.Bool().Draw(t, "keeps") {
		keeps = func(key lens.Key) bool { return key.ID < from }
	}
	var spilled []uint32
	x.records.LetDraftsSpill(&Spill{byMark{}, 2, 5000, func(pages map[uint32][]byte) {
		for number, data := range pages {
			x.Page(number, data)
			spilled = append(spilled, number)
		}
	}})
	draft := x.records.Draft(keeps).(*Records)
	for id, r := range x.want.Scan(photos.Slot, "") {
		key, fate := lens.Key{Table: photos.Slot, ID: id}, rapid.IntRange(0, 3).Draw(t, "fate")
		if isKept := keeps != nil && keeps(key); !isKept && fate == 0 {
			continue
		} else if !isKept {
			if fate == 1 {
				r = x.newRecord(t)
			}
			_ = draft.PutBody(key, string(wire.AppendRecord(nil, r)))
		}
		want.Put(key, r)
	}
	if draft.LetDraftsSpill(nil); rapid.Bool().Draw(t, "ends") {
		x.records, x.want = draft, want
		draft.Save(x.disk, 5)
	}
	for _, number := range spilled {
		if !slices.Contains(slices.Collect(x.records.Pages()), number) {
			x.Page(number, nil)
		}
	}
}

func (x *trial) packAll(t *rapid.T) {
	x.records.Pack(x.disk, byMark{}, 1000)
	present := map[string]bool{}
	for _, r := range x.want.All {
		present[markOf(r)] = true
	}
	for _, rest := range strings.Split(fmt.Sprint(x.loose, x.batches, x.pages, string(x.head)), "mark")[1:] {
		if !present["mark"+rest[:6]] {
			t.Fatalf("the disk still has mark %s", rest[:6])
		}
	}
}

func described(records func(yield func(string, *lens.Record) bool)) (all []string) {
	for id, r := range records {
		all = append(all, id+markOf(r))
	}
	return all
}

func (x *trial) check(t *rapid.T) {
	same := func(what string, got, want []string) {
		if !slices.Equal(got, want) {
			t.Fatalf("%s: %v, want %v", what, got, want)
		}
	}
	s := x.records
	same("the scan", described(s.Scan(photos.Slot, "1")), described(x.want.Scan(photos.Slot, "1")))
	children := func(src lens.Source) []string {
		return slices.Sorted(slices.Values(described(src.Children(photos.Slot, photos.Link.Slot, "a"))))
	}
	same("the children", children(s), children(x.want))
	notable := maps.Collect(s.Notable)
	for key := range x.want.Notable {
		if notable[key] == nil {
			t.Fatalf("%v has moved, and is not notable", key)
		}
	}
	if entries := s.Index(byMark{}, "all"); entries != nil {
		var got, want []string
		loose := slices.Collect(s.Loose(photos.Slot))
		for key, id := range entries("", "") {
			if !slices.Contains(loose, id) {
				got = append(got, key)
			}
		}
		for key, r := range x.want.All {
			if !slices.Contains(loose, key.ID) {
				want = append(want, markOf(r)+key.ID)
			}
		}
		same("the index", got, slices.Sorted(slices.Values(want)))
	}
	if pages := slices.Collect(s.Pages()); len(pages) != len(x.pages) || s.IsDamaged() {
		t.Fatalf("it uses %d of %d pages", len(pages), len(x.pages))
	}
}

func TestStoredRecordsAreThoseOfAPlainState(t *testing.T) {
	fewRecords = 4
	rapid.Check(t, func(t *rapid.T) {
		x := &trial{disk: &disk{loose: map[lens.Key]string{}, batches: map[uint64]string{}, pages: map[uint32]string{}}, want: lens.NewState(apps)}
		x.records = x.launch(t)
		t.Repeat(map[string]func(*rapid.T){
			"": x.check, "change": x.change, "change more": x.change, "download": x.download, "pack all": x.packAll,
			"pack some": func(t *rapid.T) { x.records.Pack(x.disk, byMark{}, 3) },
			"launch":    func(t *rapid.T) { x.records = x.launch(t) },
			"index": func(t *rapid.T) {
				if x.records.Index(byMark{}, "all") == nil {
					x.records.Pack(x.disk, byMark{}, 2)
					x.records.AddIndex(x.disk, byMark{}, "all")
				}
			},
		})
	})
}
