package reads

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/expr"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A trial takes at most so many edits from one space, and chooses among so many of a shard's spaces.
const (
	trialEdits  = 1000
	trialSpaces = 4096
)

// A TrialQuestion asks a shard to try some rules on about so many of its latest edits.
type TrialQuestion struct {
	model.TryRules
	Rules *schema.Rules
	Edits int
}

// Trial replays the ends of the logs of the spaces that were edited last, and judges each edit that was applied.
var Trial = space.Read[TrialQuestion, model.Trial]{Name: "trial of rules", Run: func(r *space.Reader, q TrialQuestion) (trial model.Trial, _ error) {
	catalog := r.Translator().Catalog()
	book, err := rules.After(catalog, schema.Entry{Revision: catalog.Revision() + 1, Kind: schema.SetRules, Number: q.Rules.Version, Rules: q.Rules})
	if err != nil {
		return trial, err
	}
	edited := map[string]uint64{}
	for name := range r.Spaces("") {
		if q.Space == "" || q.Space == name {
			v := r.Space(name)
			if edited[name] = v.TimeAt(v.Head()); len(edited) == trialSpaces {
				break
			}
		}
	}
	for _, name := range slices.SortedFunc(maps.Keys(edited), func(a, b string) int { return cmp.Compare(edited[b], edited[a]) }) {
		if trial.Edits >= q.Edits {
			break
		}
		s := &scene{Question: Question{Space: name}, View: r.Space(name), t: r.Translator(), reader: r}
		start := max(s.Floor(), s.Head()-min(s.Head(), trialEdits))
		(&rehearsal{s, book, start, map[recordKey]*past{}}).run(&q.TryRules, &trial)
		trial.Spaces++
	}
	return trial, nil
}}

// A rehearsal is a space on its way from the start of a trial to the present. It implements [rules.Records].
type rehearsal struct {
	*scene
	book    *rules.Book
	start   uint64
	records map[recordKey]*past
}

func (h *rehearsal) past(key recordKey) *past {
	if h.records[key] == nil {
		h.records[key] = h.pastOf(h.Record(key.table, key.id).Clone())
		h.replay(map[recordKey]*past{key: h.records[key]}, h.start)
	}
	return h.records[key]
}

func (h *rehearsal) Status(table schema.Slot, id string) lens.Status {
	return h.past(recordKey{table, id}).then.Status()
}

func (h *rehearsal) Parent(table schema.Slot, id string, link schema.Slot) string {
	return h.past(recordKey{table, id}).then.Text(link)
}

func (h *rehearsal) Excerpt(key rules.Key) *rules.Excerpt {
	return h.book.ExcerptOf(key.Table, h.past(recordKey{key.Table, key.ID}).then)
}

func (h *rehearsal) run(request *model.TryRules, trial *model.Trial) {
	var edit wire.Edit
	for at := range h.places(h.start) {
		if len(at.decode(&edit).Ops) == 0 || h.stopped != nil {
			continue
		}
		subject := at.change.Subject
		claims, given := request.Claims[subject]
		judge := rules.Judge{
			Book: h.book, Records: h, Steps: expr.Budget,
			Claims: map[string]any{"sub": subject}, Admin: slices.Contains(request.Admins, subject),
		}
		maps.Copy(judge.Claims, claims)
		// The other kinds of op are the server's own, which no rule judges.
		if written := slices.DeleteFunc(slices.Clone(edit.Ops), func(op lens.Op) bool { return op.Kind > lens.Restore }); len(written) > 0 && !at.change.IsPurge() {
			trial.Edits++
			h.count(trial, judge.Edit(written, at.made()), at, given)
		}
		for i := range edit.Ops {
			if op := &edit.Ops[i]; h.book.Concerns(op.Table) {
				h.advance(h.past(keyOf(op)), op, i, at)
			}
		}
	}
}

func (h *rehearsal) count(trial *model.Trial, verdict rules.Verdict, at place, hasClaims bool) {
	tried := model.TriedRule{Name: verdict.Rule, Examples: []model.Stopped{{
		Space: h.Space, Position: at.position(), Subject: at.change.Subject, Version: at.change.Version,
		Code: verdict.Code, Reason: verdict.Reason,
	}}}
	switch {
	case verdict.Code == "":
		return
	case verdict.Claim != "" && !hasClaims:
		tried.Unknown = 1
	case verdict.Code == lens.RuleRefused:
		tried.Refused = 1
	default:
		tried.Held = 1
	}
	trial.Count(tried)
}

// judgeMove asks the rules about moving a record as it is now. A move is not an edit, so nothing is kept or held.
func (s *scene) judgeMove(key wire.Key) *model.Problem {
	book, record := s.reader.Book(), s.Record(key.Table, key.ID)
	if !book.Concerns(key.Table) || record.Status() != lens.Live {
		return nil
	}
	now := &rehearsal{s, book, s.Head(), map[recordKey]*past{{key.Table, key.ID}: {then: record}}}
	judge := rules.Judge{Book: book, Records: now, Admin: s.Admin, Steps: expr.Budget}
	if len(s.Claims) > 0 {
		judge.Claims, _ = value.Raw(s.Claims).Decode().(map[string]any)
	}
	switch verdict := judge.Move(rules.Key(key)); {
	case verdict.Code == lens.RuleRefused:
		return model.RuleRefused.With("%s", verdict.Reason)
	case verdict.Code != "" || judge.Steps < 0:
		return model.RuleUndecided.With("%s", cmp.Or(verdict.Reason, "the rules would take too many steps"))
	}
	return nil
}
