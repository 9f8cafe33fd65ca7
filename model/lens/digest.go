package lens

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/shapeshift-sync/shapeshift/model/items"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// SetDigest sets the digest of a conflict that is being opened. That covers where its sides differ, and by how many words or members.
// It covers no value, since settlements and notices carry it where no erasure looks, and a short value can be guessed from its hash.
// ifWon returns the value of a slot as the winner has it, or false if the slot is only ever won or lost as a whole.
func (c *Conflict) SetDigest(ifWon func(*Conflict, schema.Slot) (any, bool)) {
	var found differences
	c.Digest = 0
	for _, set := range c.Lost.Sets {
		c.Digest += digestOfSlot(set.Slot)
		if won, hasParts := ifWon(c, set.Slot); hasParts {
			found.add(strconv.FormatUint(uint64(set.Slot), 10), set.Value.Decode(), won)
		}
	}
	for _, line := range found {
		hash := sha256.Sum256([]byte(line))
		c.Digest += binary.BigEndian.Uint32(hash[:])
	}
}

// digestOfSlot returns what a slot of the lost side adds to a digest. Devices work it out too, for the conflicts that the log leaves out.
func digestOfSlot(slot schema.Slot) uint32 {
	const odd = 0x9e3779b1
	x := uint32(slot) * odd
	return (x ^ x>>15) * odd
}

// differences has a line for each place at which the two sides of a conflict differ.
type differences []string

func (d *differences) add(place string, lost, won any) {
	if reflect.DeepEqual(lost, won) {
		return
	}
	mine, _ := lost.(map[string]any)
	theirs, _ := won.(map[string]any)
	if mine != nil && theirs != nil {
		both := maps.Clone(mine)
		maps.Copy(both, theirs)
		for name := range both {
			inner := place + "."
			if items.ID(lost) != "" { // the keys of any other object may be data
				inner += name
			}
			d.add(inner, mine[name], theirs[name])
		}
		return
	}
	list, _ := lost.([]any)
	others, _ := won.([]any)
	last, isShared := -1, make([]bool, len(others))
	places := map[string]int{}
	for i, item := range slices.Backward(others) {
		places[items.ID(item)] = i
	}
	for _, item := range list {
		if id := items.ID(item); id == "" {
			continue
		} else if at, ok := places[id]; !ok {
			*d = append(*d, place+"/"+id)
		} else {
			if d.add(place+"/"+id, item, others[at]); at < last {
				*d = append(*d, place+"/"+id+" moved")
			}
			last, isShared[at] = at, true
		}
	}
	for i, item := range others {
		if id := items.ID(item); id != "" && !isShared[i] {
			*d = append(*d, place+"/"+id+" added")
		}
	}
	a, _ := lost.(string)
	if b, _ := won.(string); a != "" && b != "" { // the words at their ends cancel out
		start, end := value.SharedWords(a, b)
		lost, won = a[start:len(a)-end], b[start:len(b)-end]
	}
	surplus, onlyLost, onlyWon := map[string]int{}, 0, 0
	countPieces(surplus, lost, 1)
	countPieces(surplus, won, -1)
	for _, n := range surplus {
		onlyLost, onlyWon = onlyLost+max(n, 0), onlyWon+max(-n, 0)
	}
	*d = append(*d, place+" +"+strconv.Itoa(onlyLost)+" -"+strconv.Itoa(onlyWon))
}

func dividesWords(r rune) bool {
	return r == ' ' || !unicode.IsLetter(r) && unicode.In(r, unicode.White_Space, unicode.P, unicode.S)
}

// countPieces adds n to the count of each word of a text, or of each member of a list.
func countPieces(counts map[string]int, v any, n int) {
	switch v := v.(type) {
	case string:
		for word := range strings.FieldsFuncSeq(v, dividesWords) {
			counts[word] += n
		}
	case []any:
		for _, member := range v {
			if id := items.ID(member); id != "" {
				member = id
			}
			counts[fmt.Sprint(member)] += n
		}
	}
}
