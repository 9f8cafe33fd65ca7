package lens

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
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
	for _, set := range c.Lost.Sets {
		found += differences(digestOfSlot(set.Slot))
		if won, hasParts := ifWon(c, set.Slot); hasParts {
			found.add(strconv.AppendUint(make([]byte, 0, 128), uint64(set.Slot), 10), set.Value.Decode(), won)
		}
	}
	c.Digest = uint32(found)
}

// digestOfSlot returns what a slot of the lost side adds to a digest. Devices work it out too, for the conflicts that the log leaves out.
func digestOfSlot(slot schema.Slot) uint32 {
	const odd = 0x9e3779b1
	x := uint32(slot) * odd
	return (x ^ x>>15) * odd
}

// differences is a sum of hashes, each of a line about one place at which the two sides of a conflict differ.
type differences uint32

func (d *differences) note(place []byte, parts ...string) {
	hash := sha256.Sum256(appendAll(place, parts...))
	*d += differences(binary.BigEndian.Uint32(hash[:]))
}

func appendAll(b []byte, parts ...string) []byte {
	for _, part := range parts {
		b = append(b, part...)
	}
	return b
}

// add notes where two values differ. It may use the room after the place.
func (d *differences) add(place []byte, lost, won any) {
	mine, _ := lost.(map[string]any)
	theirs, _ := won.(map[string]any)
	if mine != nil && theirs != nil {
		d.addFields(place, mine, theirs)
		return
	} else if Same(lost, won) {
		return
	}
	list, _ := lost.([]any)
	others, _ := won.([]any)
	d.addItems(place, list, others)
	onlyLost, onlyWon := countSurplus(lost, won)
	d.note(place, " +", strconv.Itoa(onlyLost), " -", strconv.Itoa(onlyWon))
}

func (d *differences) addFields(place []byte, lost, won map[string]any) {
	isItem := items.ID(lost) != "" // the keys of any other object may be data
	add := func(name string, lost, won any) {
		if !isItem {
			name = ""
		}
		d.add(appendAll(place, ".", name), lost, won)
	}
	for name, v := range lost {
		add(name, v, won[name])
	}
	for name, v := range won {
		if _, isShared := lost[name]; !isShared {
			add(name, nil, v)
		}
	}
}

func (d *differences) addItems(place []byte, lost, won []any) {
	last, isShared := -1, make([]bool, len(won))
	places := map[string]int{}
	for i, item := range slices.Backward(won) {
		places[items.ID(item)] = i
	}
	for _, item := range lost {
		if id := items.ID(item); id == "" {
			continue
		} else if at, ok := places[id]; !ok {
			d.note(place, "/", id)
		} else {
			if d.add(appendAll(place, "/", id), item, won[at]); at < last {
				d.note(place, "/", id, " moved")
			}
			last, isShared[at] = at, true
		}
	}
	for i, item := range won {
		if id := items.ID(item); id != "" && !isShared[i] {
			d.note(place, "/", id, " added")
		}
	}
}

// countSurplus returns how many words or members each of two values has that the other lacks.
func countSurplus(lost, won any) (onlyLost, onlyWon int) {
	a, _ := lost.(string)
	b, _ := won.(string)
	if a != "" && b != "" { // the words at their ends cancel out
		start, end := value.SharedWords(a, b)
		a, b = a[start:len(a)-end], b[start:len(b)-end]
	}
	mine, theirs := appendPieces(make([]string, 0, 32), a, lost), appendPieces(make([]string, 0, 32), b, won)
	if len(mine) > 0 && len(theirs) > 0 {
		slices.Sort(mine)
		slices.Sort(theirs)
	}
	for len(mine) > 0 && len(theirs) > 0 {
		switch order := strings.Compare(mine[0], theirs[0]); {
		case order < 0:
			onlyLost, mine = onlyLost+1, mine[1:]
		case order > 0:
			onlyWon, theirs = onlyWon+1, theirs[1:]
		default:
			mine, theirs = mine[1:], theirs[1:]
		}
	}
	return onlyLost + len(mine), onlyWon + len(theirs)
}

func dividesWords(r rune) bool {
	if 'a' <= r && r <= 'z' {
		return false
	}
	return r == ' ' || !unicode.IsLetter(r) && unicode.In(r, unicode.White_Space, unicode.P, unicode.S)
}

// appendPieces appends the words of a text, and the members of a value that is a list.
func appendPieces(pieces []string, text string, v any) []string {
	for word := range strings.FieldsFuncSeq(text, dividesWords) {
		pieces = append(pieces, word)
	}
	members, _ := v.([]any)
	for _, member := range members {
		piece := items.ID(member)
		if piece == "" {
			piece = fmt.Sprint(member)
		}
		pieces = append(pieces, piece)
	}
	return pieces
}
