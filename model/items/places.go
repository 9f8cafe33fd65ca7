package items

// Places finds ids in a list. It searches until that has cost as much as a map would, since most lists are short and seldom asked.
type Places struct {
	ids []string
	// steps counts the comparisons so far, and next is where the last id was found, plus 1.
	steps, next int
	all         map[string]int
}

// PlacesIn returns the places of some ids, which must not change while it is in use.
func PlacesIn(ids []string) Places { return Places{ids: ids} }

// stepsPerEntry is about how many comparisons take as long as to put one id in a map. A long list gets its map after maxSteps, since
// whoever asks about one at all mostly asks about each of its ids.
const stepsPerEntry, maxSteps = 12, 1024

// Of returns the last index of an id, or 0 and false.
func (p *Places) Of(id string) (index int, ok bool) {
	if p.all == nil && p.steps > min(stepsPerEntry*len(p.ids), maxSteps) && len(p.ids) > stepsPerEntry {
		p.all = indexesOf(p.ids)
	}
	if p.all != nil {
		index, ok = p.all[id]
		return index, ok
	}
	for i := len(p.ids) - 1; i >= 0; i-- {
		if p.steps++; p.ids[i] == id {
			return i, true
		}
	}
	return 0, false
}

// At is Of for a caller who takes 0 for an id that is missing.
func (p *Places) At(id string) int {
	index, _ := p.Of(id)
	return index
}

// Has reports whether the list has an id. It is quickest if it is asked in the list's order.
func (p *Places) Has(id string) bool {
	if p.next < len(p.ids) && p.ids[p.next] == id {
		p.next++
		return true
	}
	index, ok := p.Of(id)
	if ok {
		p.next = index + 1
	}
	return ok
}
