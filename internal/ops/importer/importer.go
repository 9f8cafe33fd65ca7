// Package importer brings rows from a CSV file, an NDJSON file or a PostgreSQL query into a collection.
//
// Each row is one edit, which creates one record, so a bad row costs only itself. An import never changes a
// record that the space has, or has had: it first asks which ids are taken, by a row or by the items of its lists,
// and the shard rejects a row whose id has been taken since. So it is safe to run again, even after its rows have been
// corrected or reordered, and people have since edited, deleted or moved the records.
package importer

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/ops/admin"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

const (
	// A window of rows is read, and then sent, with so many requests at once.
	windowRows, windowBytes = 20_000, 16 << 20
	Requests                = 16
	// Ignore is what a column is renamed to in order to leave it out.
	Ignore = "-"
)

// An Import is the settings of one run.
type Import struct {
	Client     *admin.Client
	Version    uint32
	Collection string
	// Space is the name of the space, in which {crew} stands for a row's value in the column crew.
	Space string
	// IDColumn holds each record's id; the default is "id". Rows of a source without it get ids made from their values.
	IDColumn string
	// Rename has, by column, the field that it fills, if that has another name.
	Rename map[string]string
	// DryRun checks each row against the version and asks which ids are taken, but writes nothing.
	DryRun bool

	// These, if set, are told of each bad row, in order, and of how much of the source is done.
	Bad      func(line int, reason error)
	Progress func(part float64, so Counts)
}

// Counts says what became of the rows.
type Counts struct {
	Imported uint64 `json:"imported"`
	Existing uint64 `json:"existing"`
	Bad      uint64 `json:"bad"`
}

var placeholder = regexp.MustCompile(`\{[^{}]*\}`)

func (im *Import) idColumn(column string) bool {
	return column == im.IDColumn || im.IDColumn == "" && strings.EqualFold(column, "id") && im.Rename[column] == ""
}

// isKey reports whether a column says where a record goes. It then need not be a field.
func (im *Import) isKey(column string) bool {
	return im.idColumn(column) || strings.Contains(im.Space, "{"+column+"}")
}

// A run is an import under way.
type run struct {
	*Import
	t       *lens.Translator
	version *schema.Version
	fields  []schema.Column
	fills   map[string]schema.Column // by column; its path is empty if it fills nothing
	writer  string
	numbers map[string]*uint64   // of the last edit to each space
	seen    map[xxh3.Uint128]int // the line of each space, collection and id, and how often each row without an id has come
	counts  Counts
}

// An item is a row on its way to the cluster.
type item struct {
	line   int
	space  string
	op     lens.NamedOp
	listed []recordID // the records that its lists would make
	exists bool
	err    error
}

type recordID struct{ collection, id string }

// Run imports a source. It returns an error only if it could not go on, and the counts so far even then.
func (im *Import) Run(ctx context.Context, source Source) (Counts, error) {
	r, err := im.start(ctx)
	if err != nil {
		return Counts{}, err
	}
	var window []*item
	bytes, first := 0, true
	for row, err := range source {
		if err == nil && first {
			err, first = r.checkHeader(row.Columns), false
		}
		if err != nil {
			return r.counts, err
		}
		it := &item{line: row.Line, err: row.Err}
		if it.err == nil {
			encoded, _ := json.Marshal(row.Values) // they are text, or have come from JSON
			it.err, bytes = r.prepare(it, row, encoded), bytes+len(encoded)
		}
		if window = append(window, it); len(window) == windowRows || bytes >= windowBytes {
			if err := r.send(ctx, window, row.Progress); err != nil {
				return r.counts, err
			}
			window, bytes = nil, 0
		}
	}
	err = r.send(ctx, window, 1)
	return r.counts, err
}

func (im *Import) start(ctx context.Context) (*run, error) {
	published, err := im.Client.Catalog(ctx)
	if err != nil {
		return nil, err
	}
	catalog, err := schema.Replay(published.Entries)
	if err != nil {
		return nil, err
	}
	r := &run{
		Import: im, version: catalog.Version(im.Version), writer: "import-" + rand.Text()[:12],
		fills: map[string]schema.Column{}, numbers: map[string]*uint64{}, seen: map[xxh3.Uint128]int{},
	}
	if r.version == nil {
		return nil, fmt.Errorf("version %d is not published", im.Version)
	} else if all := r.version.Collections(); !slices.Contains(all, im.Collection) {
		return nil, fmt.Errorf("version %d has no collection %q; it has %s", im.Version, im.Collection, strings.Join(all, ", "))
	} else if table := r.version.Table(im.Collection); table != nil && table.Part != nil {
		return nil, fmt.Errorf("%s has only some fields of another collection's records: import at a version that has them together", im.Collection)
	} else if err := wire.CheckSpace(im.Space); err != nil && !placeholder.MatchString(im.Space) {
		return nil, err
	}
	r.fields = catalog.Columns(r.version, im.Collection)
	r.t, err = lens.New(catalog)
	return r, err
}

// checkHeader finds what would be wrong with every row.
func (r *run) checkHeader(columns []Column) error {
	has := map[string]bool{}
	for _, c := range columns {
		if _, err := r.fillOf(c.Name); err != nil {
			return err
		} else if has[c.Name] {
			return fmt.Errorf("two columns are named %q", c.Name)
		}
		has[c.Name] = true
	}
	for _, name := range append(placeholder.FindAllString(r.Space, -1), r.IDColumn) {
		if name = strings.Trim(name, "{}"); name != "" && columns != nil && !has[name] {
			return fmt.Errorf("there is no column %q", name)
		}
	}
	return nil
}

func (r *run) fillOf(column string) (schema.Column, error) {
	field, ok := r.fills[column]
	if ok || r.Rename[column] == Ignore {
		return field, nil
	}
	if field, ok = fieldFor(r.fields, cmp.Or(r.Rename[column], column)); !ok && !r.isKey(column) {
		return field, fmt.Errorf("%s has no field for the column %q: give --map '%[2]s=FIELD' or --ignore '%[2]s'", r.Collection, column)
	} else if !ok {
		field = schema.Column{}
	}
	r.fills[column] = field
	return field, nil
}

// prepare makes an op of a row, and checks it as the server will. encoded is the row's values.
func (r *run) prepare(it *item, row Row, encoded []byte) (err error) {
	it.space = placeholder.ReplaceAllStringFunc(r.Space, func(column string) string {
		text, _ := textOf(row.Values[column[1:len(column)-1]])
		if text == "" {
			err = fmt.Errorf("it has no %s to name its space", column[1:len(column)-1])
		}
		return text
	})
	if err = cmp.Or(err, wire.CheckSpace(it.space)); err != nil {
		return err
	}
	it.op = lens.NamedOp{Op: lens.Create.String(), Collection: r.Collection, Set: map[string]any{}}
	hasID := r.IDColumn != "" || slices.ContainsFunc(row.Columns, func(c Column) bool { return r.idColumn(c.Name) })
	for _, column := range slices.Sorted(maps.Keys(row.Values)) {
		v := row.Values[column]
		if r.idColumn(column) {
			it.op.ID, _ = textOf(v)
			hasID = true
		}
		field, err := r.fillOf(column)
		if err != nil {
			return err
		} else if field.Path == "" || v == nil {
			continue
		} else if _, twice := it.op.Set[field.Path]; twice {
			return fmt.Errorf("two columns fill %s", field.Path)
		} else if it.op.Set[field.Path], err = convert(v, field.Kind); err != nil {
			return fmt.Errorf("%s: %w", column, err)
		}
	}
	if !hasID { // equal rows are told apart by their turn
		content := xxh3.Hash128(append(encoded, it.space...))
		r.seen[content]++
		it.op.ID = fmt.Sprintf("%x", xxh3.Hash128Seed(encoded, uint64(r.seen[content])).Bytes())
	} else if it.op.ID == "" {
		return errors.New("it has no id")
	}
	ops, err := r.t.Resolve(r.Version, []lens.NamedOp{it.op})
	if err == nil {
		err = r.t.Validate(r.Version, ops)
	}
	if err != nil && !errors.Is(err, lens.ErrNeedsRecords) {
		return err
	} else if size := len((&wire.Edit{Ops: ops}).Append(nil)); size > wire.MaxEditBytes || len(encoded) > windowBytes {
		return fmt.Errorf("it is over the %d bytes that one edit may take", wire.MaxEditBytes)
	}
	if errors.Is(err, lens.ErrNeedsRecords) { // the items of a new record are the same in any space
		ops, _ = r.t.ResolveIn(r.Version, []lens.NamedOp{it.op}, lens.NewState(r.t), true)
	}
	for _, op := range ops {
		if table := r.version.TableBySlot(op.Table); table.List != nil && op.Kind == lens.Create {
			it.listed = append(it.listed, recordID{table.Name, op.ID})
		}
	}
	return r.claim(it)
}

// claim notes the ids of a row and of its items, unless the source has used one of them already.
func (r *run) claim(it *item) error {
	own := map[xxh3.Uint128]int{}
	for i, record := range append([]recordID{{r.Collection, it.op.ID}}, it.listed...) {
		key := xxh3.HashString128(it.space + " " + record.collection + " " + record.id)
		if first := cmp.Or(r.seen[key], own[key]); first != 0 && i == 0 {
			return fmt.Errorf("line %d has the same id, %.60q", first, record.id)
		} else if first != 0 {
			return fmt.Errorf("line %d has an item of %s with the same id, %.60q: %s", first, record.collection, record.id, itemAdvice)
		}
		own[key] = it.line
	}
	maps.Copy(r.seen, own)
	return nil
}

const itemAdvice = "give each item an id that no other in the space has, or none"

// send imports a window, keeping the order of the rows of each space, and reports on it.
func (r *run) send(ctx context.Context, window []*item, part float64) error {
	bySpace := map[string][]*item{}
	for _, it := range window {
		if it.err == nil {
			bySpace[it.space] = append(bySpace[it.space], it)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(Requests)
	for space, items := range bySpace {
		number := cmp.Or(r.numbers[space], new(uint64))
		r.numbers[space] = number
		group.Go(func() error {
			for some := range slices.Chunk(items, model.MaxIDs) {
				if err := r.sendTo(ctx, space, number, some); err != nil {
					return fmt.Errorf("%s, from line %d: %w", space, some[0].line, err)
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, it := range window {
		switch {
		case it.err != nil:
			if r.counts.Bad++; r.Bad != nil {
				r.Bad(it.line, it.err)
			}
		case it.exists:
			r.counts.Existing++
		default:
			r.counts.Imported++
		}
	}
	if r.Progress != nil {
		r.Progress(part, r.counts)
	}
	return nil
}

// taken returns which of the ids of some rows, and of their items, a space has or has had.
func (r *run) taken(ctx context.Context, space string, items []*item) (map[recordID]bool, error) {
	asked, taken := map[string][]string{}, map[recordID]bool{}
	for _, it := range items {
		asked[r.Collection] = append(asked[r.Collection], it.op.ID)
		for _, record := range it.listed {
			asked[record.collection] = append(asked[record.collection], record.id)
		}
	}
	for collection, ids := range asked {
		for some := range slices.Chunk(ids, model.MaxIDs) {
			known, err := r.Client.Known(ctx, space, collection, r.Version, some)
			if err != nil {
				return nil, err
			}
			for _, id := range known {
				taken[recordID{collection, id}] = true
			}
		}
	}
	return taken, nil
}

func (r *run) sendTo(ctx context.Context, space string, number *uint64, items []*item) error {
	taken, err := r.taken(ctx, space, items)
	edits, sent := model.Edits{Version: r.Version, Fingerprint: r.version.Fingerprint, Writer: r.writer, OnlyNew: true}, []*item(nil)
	for _, it := range items {
		clash := slices.IndexFunc(it.listed, func(record recordID) bool { return taken[record] })
		switch it.exists = taken[recordID{r.Collection, it.op.ID}]; {
		case admin.Is(err, model.Forbidden) && space != r.Space:
			it.err = err
		case err != nil:
			return err
		case it.exists:
		case clash >= 0:
			it.err = fmt.Errorf("the space has an item of %s with the id %.60q already: %s", it.listed[clash].collection, it.listed[clash].id, itemAdvice)
		case !r.DryRun:
			*number++
			edits.Edits, sent = append(edits.Edits, model.Edit{Seq: *number, Ops: []lens.NamedOp{it.op}}), append(sent, it)
		}
	}
	if len(sent) == 0 {
		return nil
	}
	verdicts, err := r.Client.Submit(ctx, space, edits)
	for i, verdict := range verdicts {
		if verdict.Status != model.Applied {
			sent[i].err = errors.New(verdict.Reason)
		}
	}
	return err
}
