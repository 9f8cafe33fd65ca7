package lower

import (
	"fmt"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// To assign a figure to a sum adds its difference from the figure on show. An increment and a recount say what is meant instead.

// sums adds the writes of the named op's increments and recounts.
func (b *builder) sums() error {
	for _, path := range slices.Sorted(maps.Keys(b.name.Increment)) {
		if err := b.increment(path, b.name.Increment[path]); err != nil {
			return err
		}
	}
	for _, path := range slices.Sorted(maps.Keys(b.name.Recount)) {
		if err := b.recount(path, b.name.Recount[path]); err != nil {
			return err
		}
	}
	return nil
}

// sumAt returns the field that is to be incremented or recounted, as done says.
func (b *builder) sumAt(path, done string) (*lens.Field, error) {
	f := fieldAt(b.shape, path)
	switch {
	case f == nil:
		return nil, errLacks(b.shape, path)
	case f.Merge != schema.MergeSum && b.MergeRule(f.Slot, b.Version) != schema.MergeSum:
		return nil, fmt.Errorf("%s cannot be %s, since it does not have `merge: sum`", path, done)
	case slices.ContainsFunc(b.given, func(g given) bool { return g.Field == f }):
		return nil, fmt.Errorf("%s is both set and %s", path, done)
	}
	return f, nil
}

// increment adds the write that adds a number to a sum.
func (b *builder) increment(path string, by float64) error {
	f, err := b.sumAt(path, "incremented")
	if err != nil {
		return err
	}
	var base any
	if b.read() {
		base = b.shown[f.Index].Value
	}
	figure, _ := base.(float64)
	raw, err := value.Encode(figure + by)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	} else if by != 0 {
		b.op.Writes = append(b.op.Writes, lens.Write{Set: lens.Set{Slot: f.ID, Value: raw}, Base: value.MakeDiff(lens.Encoded(base), raw), Increment: true})
	}
	return nil
}

// recount adds a write with no base, which replaces a sum. It does so even for the figure on show, which may be outdated.
func (b *builder) recount(path string, figure float64) error {
	f, err := b.sumAt(path, "recounted")
	if err != nil {
		return err
	} else if _, isIncremented := b.name.Increment[path]; isIncremented {
		return fmt.Errorf("%s is both incremented and recounted", path)
	}
	raw, err := value.Encode(figure)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	b.op.Writes = append(b.op.Writes, lens.Write{Set: lens.Set{Slot: f.ID, Value: raw}})
	return nil
}
