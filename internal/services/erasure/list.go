package erasure

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/erase"
	"github.com/shapeshift-sync/shapeshift/internal/shard/files"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/routing"
	"github.com/shapeshift-sync/shapeshift/internal/shard/seat"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// Reads are the reads that the package needs every store to have.
var Reads = []query.Runner{readHolders, readGivers, readList, readFamily, readUnmoved, readUnclean, readLeftovers, readHasErased, readHoldsFiles, readErasedSeats, readUnmarked}

// listedAtOnce is about how many records a page of the list has.
const listedAtOnce = 4096

// afterAll is the position of a [Place] that comes after all of its space.
const afterAll = value.MaxSafeInt

// A Place is where a page of the list begins: in a shard, after a position of one of its spaces.
type Place struct {
	Shard    uint32
	Space    string
	Position uint64
}

type listPage struct {
	Erasures []model.Erasure
	Next     *Place
}

var readList = query.Read[Place, listPage]{Name: "erasures", Run: func(r *space.Reader, from Place) (page listPage, _ error) {
	last := from
	for _, name := range slices.Sorted(r.SpacesWith(erase.StateRows)) {
		if name < from.Space {
			continue
		} else if name > from.Space {
			from.Position = 0
		}
		v := r.Space(name)
		if from.Position == afterAll {
			continue
		}
		for e := range erase.After(v, from.Position) {
			if len(page.Erasures) >= listedAtOnce && (name != last.Space || e.Position != last.Position) {
				page.Next = &last
				return page, nil
			} else if last.Space, last.Position = name, e.Position; e.Table == 0 {
				page.Erasures = append(page.Erasures, model.Erasure{Space: name, File: e.ID, Time: time.UnixMilli(int64(e.Time)).UTC()})
			} else if e.IsRecord() && seatOf(v, e.Address).Pointer == "" {
				page.Erasures = append(page.Erasures, listed(v, e))
			}
		}
		for hash := range files.Spared(v) {
			page.Erasures = append(page.Erasures, model.Erasure{Space: name, File: strings.Clone(hash), Kept: true})
		}
		last.Space, last.Position = name, afterAll
	}
	return page, nil
}}

func listed(v *space.View, e *erase.Erasure) model.Erasure {
	version := v.Translator().Catalog().Version(e.Table.Version()) // any backup that can hold the record has the version that began its table
	origin := erase.OriginOf(v, e.Address)
	return model.Erasure{
		Version: version.Number, Space: v.Name(), Home: cmp.Or(e.Home, v.Name()), Collection: version.TableBySlot(e.Table).Name, ID: e.ID,
		Subject: e.Subject, Time: time.UnixMilli(int64(e.Time)).UTC(), Spared: e.Spared, Epoch: origin.Epoch, Inferred: origin.IsInferred,
		Succeeds: predecessorOf(v, e.Address),
	}
}

// readFamily returns the erasure of an order's record, with those that were announced together with it.
var readFamily = query.Read[Order, []model.Erasure]{Name: "one erasure", Run: func(r *space.Reader, order Order) (family []model.Erasure, _ error) {
	v, root := r.Space(order.Space), seat.Rebase(lens.Address{Key: order.Record, Home: order.Home}, "", order.Space)
	var first uint64
	for e := range erase.After(v, 0) {
		if e.Address == root {
			first = e.Position
		}
		if first != 0 && e.IsRecord() && e.Position <= first+uint64(len(family)/erase.EntryEffects) {
			family = append(family, listed(v, e))
		}
	}
	return family, nil
}}

// note has the file store keep an erasure that has been made, for a restore.
func (e *Eraser) note(ctx context.Context, order Order) error {
	family, err := routing.AskAbout(ctx, e.Shards, order.Space, readFamily, order)
	if err != nil {
		return err
	}
	return e.Files.Note(ctx, model.Lists{Erased: family})
}

// Fields returns the erasures of fields that the node knows of.
func (e *Eraser) Fields() []model.Erasure { return FieldsIn(e.Shards.Translator().Catalog().Entries()) }

// RecordsIn returns the erasures of records that one shard holds.
func RecordsIn(r *space.Reader) (all []model.Erasure, _ error) {
	for from := new(Place); from != nil; {
		page, err := readList.Run(r, *from)
		if err != nil {
			return nil, err
		}
		all, from = append(all, page.Erasures...), page.Next
	}
	return all, nil
}

// FieldsIn returns the erasures of fields in a catalog.
func FieldsIn(catalog []schema.Entry) (all []model.Erasure) {
	for _, entry := range catalog {
		if entry.Kind == schema.Erase {
			all = append(all, model.Erasure{Version: entry.Number, Field: entry.Source, Subject: entry.By, Time: time.UnixMilli(entry.Time).UTC()})
		}
	}
	return all
}

// List returns a page of the cluster's erasures, and the place of the next, if there is one. The fields come first, and then each
// record once, from the space that has its seat.
func (e *Eraser) List(ctx context.Context, from Place) (all []model.Erasure, next *Place, _ error) {
	page, err := routing.Ask(ctx, e.Shards, from.Shard, readList, from)
	if err == nil && from == (Place{}) {
		err = e.Shards.Refresh(ctx)
		all = e.Fields()
	}
	if err == nil && page.Next == nil && int(from.Shard) == e.Shards.Count()-1 {
		err = e.Shards.AwaitSplit(ctx)
	}
	if next = page.Next; next == nil && int(from.Shard)+1 < e.Shards.Count() {
		next = &Place{Shard: from.Shard + 1}
	}
	return append(all, page.Erasures...), next, err
}
