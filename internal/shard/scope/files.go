package scope

import (
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A FileSearch finds out whether a token with a part may read a record that names a file. Like a [Plan], it is finished without the index's lock.
type FileSearch struct {
	scopes        *rules.Scopes
	audience      *rules.Audience
	subject, hash string
	// likely are the records of the part that have the hash somewhere, or whose bodies the index lacks.
	likely []lens.Key
}

// SearchFor begins a search.
func (x *Index) SearchFor(claims value.Raw, subject, hash string) *FileSearch {
	s := &FileSearch{scopes: x.scopes, subject: subject, hash: hash}
	s.audience = s.AudienceOf(claims)
	var visit func(*row)
	visit = func(r *row) {
		if r.body == "" || strings.Contains(r.body, hash) || strings.Contains(r.conflicts, hash) {
			s.likely = append(s.likely, r.key)
		}
		for _, child := range r.children {
			visit(child)
		}
	}
	for _, name := range s.audience.Labels {
		if l := x.labels[name]; l != nil {
			for r := range l.roots {
				visit(r)
			}
		}
	}
	return s
}

// Audience returns that of the token.
func (s *FileSearch) Audience() *rules.Audience { return s.audience }

// AudienceOf returns that of another token.
func (s *FileSearch) AudienceOf(claims value.Raw) *rules.Audience {
	decoded, _ := claims.Decode().(map[string]any)
	return s.scopes.Audience(decoded)
}

// Finds ends a search. Only if the part does not name the file does it read the records that anybody may look up.
// It passes over the records whose references are doubted.
func (s *FileSearch) Finds(v *space.View, isDoubted map[lens.Key]bool) bool {
	names := func(key lens.Key) bool {
		record := v.WithConflicts(key)
		if record == nil || isDoubted[key] {
			return false
		}
		shown := lens.Record{Cells: record.Cells, Conflicts: slices.DeleteFunc(slices.Clone(record.Conflicts), func(c lens.Conflict) bool { return isDoubted[c.Below] })}
		return s.audience.NamesFile(&shown, s.subject, s.hash)
	}
	if slices.ContainsFunc(s.likely, names) {
		return true
	}
	read := func(key lens.Key) *lens.Record { return v.Record(key.Table, key.ID) }
	for _, table := range slices.DeleteFunc(slices.Clone(s.scopes.Tables()), func(table schema.Slot) bool { return !s.scopes.HasLookUp(table) }) {
		for key := range v.Keys(lens.Key{Table: table}) {
			if key.Table != table {
				break
			} else if names(key) && s.audience.MayLookUp(key, read) {
				return true
			}
		}
	}
	return false
}
