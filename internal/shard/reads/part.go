package reads

import (
	"errors"
	"sync/atomic"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// LookUp is [Record] for a token with Claims that holds only a part of the space. Every record that it reads on the way, for a list or
// a formula, must be one that the token may look up. One that is not gets the same answer as one that does not exist.
var LookUp = define("look-up", func(s *scene) ([]lens.Untranslated, *model.Problem) {
	scopes, claims := s.scopes()
	if scopes == nil {
		return nil, nil
	}
	s.audience = scopes.Audience(claims)
	untranslated, problem := s.record()
	if problem != nil {
		return nil, model.NoRecord.With("%s %.80q does not exist, or is not among those that the token may read", s.Collection, s.ID)
	}
	return untranslated, nil
})

// Why explains why a token with Claims, which holds a part of the space, has or lacks the record ID of Collection.
var Why = define("why", func(s *scene) (model.Why, *model.Problem) {
	scopes, claims := s.scopes()
	if scopes == nil {
		return model.Why{}, nil
	}
	table, id := s.table, s.ID
	if table == nil {
		row, problem := s.row()
		if problem != nil {
			return model.Why{}, problem
		}
		table, id = row.Table, row.Record
	}
	e := scopes.Explain(claims, lens.Key{Table: table.Slot, ID: id}, s.stored, int64(s.TimeAt(s.Head())))
	return model.Why{Holds: e.IsHeld, MayLookUp: e.MayLookUp, Reasons: e.Reasons, Hidden: append([]string{}, e.Hidden...)}, nil
})

// lastScopes are those that a read has last compiled. The shards of a node nearly always share one translator.
var lastScopes atomic.Pointer[compiledScopes]

type compiledScopes struct {
	of *lens.Translator
	*rules.Scopes
}

// scopes returns nil if it has made the read fail.
func (s *scene) scopes() (_ *rules.Scopes, claims map[string]any) {
	last, err := lastScopes.Load(), value.Raw(s.Claims).Check()
	if last == nil || last.of != s.t {
		scopes, failure := rules.NewScopes(s.t)
		last, err = &compiledScopes{s.t, scopes}, errors.Join(err, failure)
	}
	if s.Fail(err); err != nil {
		return nil, nil
	}
	lastScopes.Store(last)
	claims, _ = value.Raw(s.Claims).Decode().(map[string]any)
	return last.Scopes, claims
}

func (s *scene) stored(key lens.Key) *lens.Record { return s.View.Record(key.Table, key.ID) }

// shownOf returns a record, which may be nil, as the asker may see it. It returns nil if the asker may not.
func (s *scene) shownOf(key lens.Key, record *lens.Record) *lens.Record {
	if s.audience == nil || record == nil {
		return record
	}
	read := func(k lens.Key) *lens.Record {
		if k == key {
			return record
		}
		return s.stored(k)
	}
	if !s.audience.MayLookUp(key, read) {
		return nil
	}
	s.audience.Show(key.Table, record, "", read)
	return record
}
