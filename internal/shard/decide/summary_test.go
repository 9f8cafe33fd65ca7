package decide_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide/marks"
	"github.com/shapeshift-sync/shapeshift/internal/shard/lead"
	"github.com/shapeshift-sync/shapeshift/internal/shard/quota"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
)

func TestTheSummariesInMarksAreThoseOfTheFullSteps(t *testing.T) {
	compared := 0
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			h, books := newHistory(t, seed), map[*lens.Translator]*rules.Book{}
			h.afterRun = func() {
				if books[h.t] == nil {
					books[h.t] = h.randomBook()
				}
				compared += h.checkSummaries(books[h.t])
			}
			h.play()
		})
	}
	if !t.Failed() && compared < 50*int(*seedCount) {
		t.Errorf("only %d summaries had a value", compared)
	}
}

// randomBook returns rules that read about half of the fields of the newest version. They are not published.
func (h *history) randomBook() *rules.Book {
	catalog := h.t.Catalog()
	var all []string
	apply := func(rules ...string) (*schema.Catalog, error) {
		text := fmt.Sprintf("{version: %d, rules: [%s]}", catalog.Latest(), strings.Join(rules, ","))
		entry, _, err := migration.Rules(catalog, "rules.yaml", []byte(text))
		if err != nil {
			return nil, err
		}
		return catalog.Apply(entry)
	}
	for _, table := range catalog.Version(catalog.Latest()).Tables {
		for _, f := range table.Fields {
			rule := fmt.Sprintf("{name: r%d, collection: %q, on: update, allow: 'before.%s == auth.x'}", len(all), table.Name, f.Path)
			if _, err := apply(rule); err == nil && h.oneIn(2) {
				all = append(all, rule)
			}
		}
	}
	if ruled, err := apply(all...); err == nil {
		catalog = ruled
	}
	return must.Get(rules.New(must.Get(lens.New(catalog))))
}

// checkSummaries asks for those of about half of the records, and returns how many had a value.
func (h *history) checkSummaries(book *rules.Book) (withValues int) {
	h.Do(crew, func(tx *lead.Tx) {
		m := marks.Of(tx, marks.NewLayout(tx.Facts().Resolver), nil)
		defer m.Done()
		for _, key := range h.server.Keys() {
			want := book.Summarize(key, h.full.records[key].Public())
			if h.oneIn(2) {
				continue
			} else if got := m.Summary(book, key); got != want {
				h.T.Errorf("the summary of %v is %q, and not %q", key, got, want)
			} else if got != "" && got != book.Summarize(key, &lens.Record{Born: 1}) {
				withValues++
			}
		}
	})
	return withValues
}

func TestARecordThatGrowsLargeLosesItsSummary(t *testing.T) {
	r := newRig(t, quota.Default)
	r.evolve(migration.Rules(r.t.Catalog(), "rules.yaml", []byte(`{version: 1, rules: [{name: low, collection: jobs, on: update, allow: before.risk == 1}]}`)))
	ana, book := r.tablet("ana"), must.Get(rules.New(r.t))
	hasSummary := func() (has bool) {
		r.Do(crew, func(tx *lead.Tx) {
			m := marks.Of(tx, marks.NewLayout(tx.Facts().Resolver), nil)
			defer m.Done()
			has = m.Summary(book, r.key("j")) != ""
		})
		return has
	}
	r.expect(ana.push(ana.edit(create("j", `"risk": 1`)), ana.edit(update("j", `"title": "Pump"`))), "1 2")
	r.expect(hasSummary(), true)
	r.expect(ana.push(ana.edit(update("j", text("title", 0, rules.MaxSummarizedBytes)))), "3")
	r.expect(hasSummary(), false)
	r.expect(ana.push(ana.edit(update("j", `"title": "Pump", "risk": 2`)), ana.edit(update("j", `"title": "Valve"`))), "4 5:rule_refused")
}
