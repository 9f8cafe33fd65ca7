package query

import (
	"maps"
	"math/big"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

type totals struct {
	by    map[string]any
	count int
	sums  []sum
}

// Groups returns the result of a plan from [Indexer.PlanGroups].
func (r *Reader) Groups(p *Plan, src Source) []Group {
	x, all := p.index, map[string]*totals{}
	columnsOf := func(paths []string) (columns []int) {
		for _, path := range paths {
			columns = append(columns, slices.Index(x.Columns, path))
		}
		return columns
	}
	by, terms := columnsOf(p.by), columnsOf(p.sum)
	if len(by) == 0 {
		all[""] = &totals{by: map[string]any{}, sums: make([]sum, len(terms))}
	}
	var name []byte
	for _, keys := range r.matches(p, src) {
		name = name[:0]
		for _, column := range by {
			name = append(name, keys[column]...)
		}
		group := all[string(name)]
		if group == nil {
			group = &totals{by: map[string]any{}, sums: make([]sum, len(terms))}
			for i, path := range p.by {
				group.by[path] = valueOf(x.types[path], keys[by[i]])
			}
			all[string(name)] = group
		}
		group.count++
		for i, column := range terms {
			group.sums[i].add(keys[column])
		}
	}
	groups := []Group{}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		group := Group{all[name].by, all[name].count, map[string]any{}}
		for i, path := range p.sum {
			group.Sum[path] = all[name].sums[i].total(x.types[path].Kind)
		}
		groups = append(groups, group)
	}
	return groups
}

// exactBits is enough for the sum of any numbers that a device can hold, from the least fraction to the greatest power.
const exactBits = 1074 + 1024 + 64

// A sum is not rounded until its end, so it does not depend on the order of its terms.
type sum struct {
	whole float64    // of the whole numbers, for as long as that is exact
	rest  *big.Float // of the other numbers
	// decimals has the sums of their digits, by how many of those follow the point.
	decimals map[int]*big.Int
	term     big.Float
}

func (s *sum) add(key string) {
	switch key[0] {
	case tagNumber:
		s.addNumber(numberOf(key))
	case tagText:
		signed, places := digitsOf(textOf(key))
		if s.decimals == nil {
			s.decimals = map[int]*big.Int{}
		}
		if term, ok := new(big.Int).SetString(signed, 10); ok && s.decimals[places] == nil { // zero has no digits
			s.decimals[places] = term
		} else if ok {
			s.decimals[places].Add(s.decimals[places], term)
		}
	}
}

func (s *sum) addNumber(n float64) {
	if value.IsSafeInt(n) && value.IsSafeInt(s.whole+n) {
		s.whole += n
		return
	} else if s.rest == nil {
		s.rest = new(big.Float).SetPrec(exactBits)
	}
	s.rest.Add(s.rest, s.term.SetFloat64(n))
}

func (s *sum) total(kind schema.Kind) any {
	if kind == schema.Decimal {
		places, digits := 0, new(big.Int)
		for own := range s.decimals {
			places = max(places, own)
		}
		for own, part := range s.decimals {
			scale := new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(places-own)), nil)
			digits.Add(digits, scale.Mul(scale, part))
		}
		return withPoint(digits.String(), places)
	} else if s.rest == nil {
		return s.whole
	}
	nearest, _ := new(big.Float).SetPrec(exactBits).Add(s.rest, big.NewFloat(s.whole)).Float64()
	return nearest
}
