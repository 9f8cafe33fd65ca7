package reads

import (
	"cmp"
	"maps"
	"slices"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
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
var Trial = query.Read[TrialQuestion, model.Trial]{Name: "trial of rules", Run: func(r *space.Reader, q TrialQuestion) (trial model.Trial, _ error) {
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
		s.newPasts().rehearse(book, &q.TryRules, &trial)
		trial.Spaces++
	}
	return trial, nil
}}

// rehearse judges the last edits of a space, each against its records as they were.
func (p *pasts) rehearse(book *rules.Book, request *model.TryRules, trial *model.Trial) {
	for at := range p.entries(p.Head() - min(p.Head(), trialEdits)) {
		if len(at.Ops) > 0 {
			subject := at.change.Subject
			claims, given := request.Claims[subject]
			judge := rules.Judge{Book: book, Claims: map[string]any{"sub": subject}, Admin: slices.Contains(request.Admins, subject)}
			judge.Record = func(key lens.Key) *lens.Record {
				if record := p.at(key, at.position()-1, true); record.Exists() {
					return record.Record
				}
				return nil
			}
			judge.Children = func(table, link schema.Slot, parent string) []string { // as they are now
				return slices.Collect(maps.Keys(maps.Collect(p.Children(table, link, parent))))
			}
			maps.Copy(judge.Claims, claims)
			trial.Edits++
			countVerdict(trial, judge.Edit(at.Ops, at.Effects, at.Stamp), at, given)
		}
		for step := range at.Steps() {
			if record := p.records[step.Key]; record != nil {
				p.install(record, step)
			}
		}
	}
}

func countVerdict(trial *model.Trial, verdict rules.Verdict, at entry, hasClaims bool) {
	tried := model.TriedRule{Name: verdict.Rule, Examples: []model.Stopped{{
		Space: at.change.Space, Position: at.position(), Subject: at.change.Subject, Version: at.change.Version,
		Code: model.Code(verdict.Code), Reason: verdict.Reason,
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
