package births

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A table is some records in their turns.
type table struct {
	all     []sibling
	changes int
}

// insert puts some new records at an index, and then gives all their births. Each was created by one op of the edit at a position.
func (tb *table) insert(index, count int, position uint64) {
	fresh := make([]sibling, count)
	for op := range fresh {
		key := lens.Key{ID: fmt.Sprint(len(tb.all) + op)}
		fresh[op] = sibling{key: key, born: position*lens.MaxOps + uint64(op), createdAt: position}
	}
	tb.all = slices.Insert(tb.all, index, fresh...)
	changed := respace(tb.all)
	tb.changes += len(changed)
	for i := range tb.all {
		if len(changed) > 0 && changed[0].key == tb.all[i].key {
			tb.all[i], changed = changed[0], changed[1:]
		}
	}
}

func (tb *table) checkOrder() error {
	var last uint64
	for _, s := range tb.all {
		if s.born <= last {
			return fmt.Errorf("record %s has the birth %d, after %d", s.key.ID, s.born, last)
		}
		last = s.born
	}
	return nil
}

// checkDates fails if a client of release 0.2 or 0.3 would take a record for newer than it is. It would then count a hidden value
// as seen by an undated copy, and show an entity that was deleted after the record came to refer to it.
func (tb *table) checkDates() error {
	for _, s := range tb.all {
		if date := s.born / lens.MaxOps; date > s.createdAt {
			return fmt.Errorf("record %s was created at %d, and is dated %d", s.key.ID, s.createdAt, date)
		}
	}
	return nil
}

func TestBirthsRiseAndDateNoRecordTooLate(t *testing.T) {
	for seed := range uint64(20) {
		random, tb := rand.New(rand.NewPCG(seed, 0)), new(table)
		for position := uint64(20); position < 40; position++ {
			count := []int{1, 1, 2, lens.MaxOps}[random.IntN(4)]
			index := []int{0, len(tb.all), random.IntN(len(tb.all) + 1)}[random.IntN(3)]
			tb.insert(index, count, position)
			must.Do(t, tb.checkOrder())
			must.Do(t, tb.checkDates())
		}
	}
}

func TestRecordsThatReturnOneByOneAreEachChangedOnce(t *testing.T) {
	tb := new(table)
	tb.insert(0, 1, 5)
	tb.insert(1, 1, 6)
	for i := range 1000 {
		tb.insert(1+i, 1, uint64(7+i))
	}
	must.Do(t, tb.checkOrder())
	if tb.changes != 1000 {
		t.Errorf("%d births were changed for 1,000 late records", tb.changes)
	}
}

func TestACrowdPassesTheFirstRecordAfterARestore(t *testing.T) {
	tb := new(table)
	tb.insert(0, 1, FirstAfterRestore+1)
	for i := range 40 {
		tb.insert(i*lens.MaxOps, lens.MaxOps, FirstAfterRestore+2+uint64(i))
	}
	must.Do(t, tb.checkOrder())
	must.Do(t, tb.checkDates())
}
