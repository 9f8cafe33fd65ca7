package source

import (
	"fmt"
	"maps"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
)

// A key names a row, and its record.
type key struct{ table, id string }

// values has a row's fields by their paths, and three more things about it under names that no field can have.
type values map[string]any

const (
	lifeOf   = "$life"   // live, gone, taken, or nothing if the record has never been made
	spaceOf  = "$space"  // for a child, only where it was first sent
	parentOf = "$parent" // the id of a child's parent

	live, gone = "live", "gone"
	// taken is the life of a record that had moved before the source met it, so that a create cannot write over it. It is only ever held.
	taken = "taken"
)

// liveInJSON is in the stored form of each shadow whose row exists.
const liveInJSON = `"$life":"live"`

func isField(name string) bool { return name != lifeOf && name != spaceOf && name != parentOf }

func (v values) text(name string) string {
	text, _ := v[name].(string)
	return text
}

// A shadow is a row as the source last saw it, or wrote it. That of a deleted row stays, since its id may be used again.
type shadow struct {
	Values values `json:"values"`
	// Locators has the columns of the key, the parent and the space, as the database wrote them.
	Locators map[string]*string `json:"locators,omitempty"`
	// Unreadable says why a column gives no value.
	Unreadable map[string]string `json:"unreadable,omitempty"`
	// Held has what the record has instead of some of Values, since the cluster has not taken those.
	Held map[string]heldValue `json:"held,omitempty"`
	// Deferred has, in order, the parts of lost edits that must be sent before anything else.
	Deferred []deferred `json:"deferred,omitempty"`
	// Arrived is a space to which somebody has moved the record, and which has been written back. ArrivedIn is the epoch of that.
	Arrived   string `json:"arrived,omitempty"`
	ArrivedIn uint64 `json:"arrivedIn,omitempty"`
	// Falls has the sums that write-back lowered when it last changed them.
	Falls map[string]bool `json:"falls,omitempty"`
	// Unshared has the sums whose columns are newer than the record's figure, until either side has taken a figure from the other.
	Unshared []string `json:"unshared,omitempty"`
	// OwesDelete says that the row has been deleted, and that its record could not be, since it was hidden.
	OwesDelete bool `json:"owesDelete,omitempty"`
	// Defaults has what the database gave the empty columns of a row that write-back has made, until that has been sent.
	Defaults values `json:"defaults,omitempty"`
	// Twins are those that the row had when the stream last brought it. A copy forgets them.
	Twins []twin `json:"twins,omitempty"`
	// Removed has every column of a row that write-back has deleted, so that it can be put back whole.
	Removed map[string]*string `json:"removed,omitempty"`

	stored string // as the store has it
}

// A heldValue is the one that a record had before the first batch that failed to change it.
type heldValue struct {
	Value any   `json:"value"`
	Batch int64 `json:"batch"`
}

// known returns the values that the cluster has had from the source.
func (s *shadow) known() values {
	known := maps.Clone(s.Values)
	for name, h := range s.Held {
		known[name] = h.Value
	}
	return known
}

// hold notes that a batch has failed to replace some values. After a restore, that may be an earlier batch than one that has failed before.
func (s *shadow) hold(was values, batch int64) {
	if s.Held == nil {
		s.Held = map[string]heldValue{}
	}
	for name, v := range was {
		if h, isHeld := s.Held[name]; !isHeld || batch < h.Batch {
			s.Held[name] = heldValue{v, batch}
		}
	}
}

// isHeldBefore reports whether the record lacks a change that a batch may build on.
func (s *shadow) isHeldBefore(batch int64) bool {
	return len(s.Deferred) > 0 && s.Deferred[0].Batch < batch ||
		slices.ContainsFunc(slices.Collect(maps.Values(s.Held)), func(h heldValue) bool { return h.Batch < batch })
}

// replaced returns those of some values that differ from others.
func replaced(before, after values) values {
	was := values{}
	for name, v := range after {
		if !reflect.DeepEqual(before[name], v) {
			was[name] = before[name]
		}
	}
	return was
}

// A cell is one column of a row in the stream.
type cell struct {
	text *string // nil for null
	// isOmitted says that the value is large and has not changed, so the stream has left it out.
	isOmitted bool
	// value is the text as the column's field holds it, unless err says why it cannot.
	value any
	err   error
}

func (t *table) convert(row []cell, zone *time.Location) {
	for i := range row {
		if c := t.used[i]; c.path != "" && row[i].text != nil && row[i].err == nil {
			row[i].value, row[i].err = c.read(*row[i].text, zone)
		}
	}
}

// take brings the shadow up to a row, which has a cell for each column that is used. A value that is only spelled anew stays as it is.
func (s *shadow) take(t *table, row []cell, zone *time.Location) {
	if s.Locators == nil {
		s.Locators = map[string]*string{}
	}
	s.Values[lifeOf], s.Removed, s.OwesDelete = live, nil, false
	for i, c := range t.used {
		if row[i].isOmitted {
			continue
		} else if t.isLocator(c) {
			s.Locators[c.name] = row[i].text
		}
		if s.noteUnreadable(c.name, row[i].err); c.path == "" || row[i].err != nil {
			continue
		} else if !c.isSame(s.Values[c.path], row[i].value, zone) {
			s.Values[c.path] = row[i].value
		}
	}
	if t.parent != nil {
		if s.Values[parentOf] = idOf(t.parentKey, s.Locators); s.Values[parentOf] == "" && t.spares != nil {
			s.Values[parentOf] = t.nameParent(s.Values)
		}
		return
	}
	space, err := t.space.fill(s.Locators)
	if s.noteUnreadable(spaceOf, err); err == nil {
		s.Values[spaceOf] = space
	}
}

func (s *shadow) noteUnreadable(name string, err error) {
	if err == nil {
		delete(s.Unreadable, name)
		return
	} else if s.Unreadable == nil {
		s.Unreadable = map[string]string{}
	}
	if s.Unreadable[name] = err.Error(); name != spaceOf {
		s.Unreadable[name] = name + ": " + err.Error()
	}
}

// idOf returns the id that the columns of a key give, or "" if one is null. Those of a longer key are escaped, and joined by commas.
func idOf(columns []*column, texts map[string]*string) string {
	parts := make([]string, len(columns))
	for i, c := range columns {
		if texts[c.name] == nil {
			return ""
		} else if parts[i] = *texts[c.name]; len(columns) > 1 {
			parts[i] = url.PathEscape(parts[i])
		}
	}
	id := strings.Join(parts, ",")
	if len(id) > longestID {
		return fmt.Sprintf("%s...%x", strings.ToValidUTF8(id[:longestID/2], ""), xxh3.HashString128(id).Bytes())
	}
	return id
}

// longestID is well over what the cluster accepts, and well under what an index does. A longer id is only ever listed as a problem.
const longestID = 1024

// idIn returns the id of a row.
func (t *table) idIn(row []cell) string {
	texts := make(map[string]*string, len(t.key))
	for _, c := range t.key {
		texts[c.name] = row[slices.Index(t.used, c)].text
	}
	return idOf(t.key, texts)
}

// keyOf undoes [idOf]. It returns nil if the id is not of such a key.
func keyOf(columns []*column, id string) map[string]*string {
	if len(columns) == 1 {
		return map[string]*string{columns[0].name: &id}
	}
	parts, texts := strings.Split(id, ","), map[string]*string{}
	if len(parts) != len(columns) {
		return nil
	}
	for i, c := range columns {
		text, err := url.PathUnescape(parts[i])
		if err != nil {
			return nil
		}
		texts[c.name] = &text
	}
	return texts
}
