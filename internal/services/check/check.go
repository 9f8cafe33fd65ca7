// Package check says what a change to the catalog does to data: before it is made, and afterwards.
//
// Before, it sends values across each lens and back. [Trial.Report] does that with generated values,
// and needs no cluster; the read [Real] does it with a shard's records, beside them. Afterwards,
// [Impact] counts what a version holds, and [Review] lists the edits that a wrong lens may have misled.
//
// No lens ever rewrites data, so one that loses detail only shows less. Rounding, fallbacks and
// failures on odd text are therefore counted and shown. Two things are refused. One is a plain
// mistake, by the rule in laws.go, which reads no real record, so CI and the cluster always agree on
// it. The other is a lens that fails on too many real values: see [model.Checked.LimitFailures].
//
// A lens whose two mistakes undo each other passes. Only a person who reads the examples can tell.
package check

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/schema/migration"
	"github.com/shapeshift-sync/shapeshift/model/story"
)

// Reads are the reads of this package, which every store must have.
var Reads = []query.Runner{Real, Impact, Unrepaired, Stranded, Review}

// A Proposal is a catalog, and entries that might be added to it. It travels to the replicas.
type Proposal struct {
	Present, Proposed []schema.Entry
}

// Propose returns the proposal to publish files, or to amend with the one file. A lone file that
// cannot be published, but is a good amendment, is taken for one.
// It fails if an example in one of the new files is false.
func Propose(c *schema.Catalog, files []migration.File, amend bool) (Proposal, error) {
	p, err := propose(c, files, amend)
	if err == nil {
		err = TryExamples(c, p.Proposed, files)
	}
	return p, err
}

// TryExamples plays the examples of each file from which an entry was made, on the catalog as it is
// just after that entry. So no later version can make an example false.
func TryExamples(c *schema.Catalog, entries []schema.Entry, files []migration.File) (err error) {
	for _, e := range entries {
		if c, err = c.Apply(e); err != nil {
			return err
		}
		for _, f := range files {
			if e.Version != nil && e.Number == f.Version {
				err = story.TryExamples(c, f)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func propose(c *schema.Catalog, files []migration.File, amend bool) (Proposal, error) {
	if amend {
		if len(files) != 1 {
			return Proposal{}, errors.New("an amendment is one migration file")
		}
		return amending(c, files[0])
	}
	actions, _, err := migration.Plan(c, files)
	if err != nil && len(files) == 1 {
		if p, notAmendment := amending(c, files[0]); notAmendment == nil {
			return p, nil
		}
	}
	p := Proposal{Present: c.Entries()}
	for _, action := range actions {
		p.Proposed = append(p.Proposed, action.Entries...)
	}
	return p, err
}

func amending(c *schema.Catalog, file migration.File) (Proposal, error) {
	p := Proposal{Present: c.Entries()}
	entry, changed, err := migration.Amend(c, file)
	if changed {
		p.Proposed = []schema.Entry{entry}
	}
	return p, err
}

// A Trial is a proposal, compiled.
type Trial struct {
	present, proposed *lens.Translator
	versions          []*schema.Version // those that are new or amended
}

// NewTrial compiles a proposal.
func NewTrial(p Proposal) (t *Trial, err error) {
	t = new(Trial)
	if t.present, err = compile(p.Present); err != nil {
		return nil, err
	}
	if t.proposed, err = compile(slices.Concat(p.Present, p.Proposed)); err != nil {
		return nil, err
	}
	for _, entry := range p.Proposed {
		if entry.Version != nil {
			t.versions = append(t.versions, t.proposed.Catalog().Version(entry.Number))
		}
	}
	return t, nil
}

func compile(entries []schema.Entry) (*lens.Translator, error) {
	catalog, err := schema.Replay(entries)
	if err != nil {
		return nil, err
	}
	return lens.New(catalog)
}

func (t *Trial) amends(v *schema.Version) bool { return t.present.Catalog().Version(v.Number) != nil }

// Report returns all that can be said without real records. It is the same every time.
func (t *Trial) Report() model.Checked {
	report := model.Checked{Versions: []model.CheckedVersion{}}
	holders := &itemHolders{Translator: t.proposed, slots: map[itemField]map[schema.Slot]bool{}}
	for _, v := range t.versions {
		checked := model.CheckedVersion{
			Version: v.Number, Parent: v.Parent, Amendment: t.amends(v), Lenses: []model.CheckedLens{}, Unseen: t.unseen(v, holders),
			Hidden: t.hiding(v),
		}
		for _, l := range t.lensesOf(v) {
			checked.Lenses = append(checked.Lenses, l.judge())
		}
		for i := range v.Formulas {
			checked.Lenses = append(checked.Lenses, t.judgeFormula(v, &v.Formulas[i]))
		}
		checked.Warnings = t.warnings(v)
		report.Versions = append(report.Versions, checked)
	}
	return report
}

// Report is [Trial.Report], for a caller that has no other use for the trial.
func (p Proposal) Report() (model.Checked, error) {
	trial, err := NewTrial(p)
	if err != nil {
		return model.Checked{}, err
	}
	return trial.Report(), nil
}

// Mistakes names every lens in a report that is a mistake, and says why.
func Mistakes(report model.Checked) (mistakes []string) {
	for _, v := range report.Versions {
		for _, l := range v.Lenses {
			if l.Mistake != "" {
				mistakes = append(mistakes, fmt.Sprintf("version %d, %s %s (%s): %s",
					v.Version, l.Kind, l.Collection, strings.Join(l.From, ", "), l.Mistake))
			}
		}
	}
	return mistakes
}

// Refusal returns an error that names the mistakes in a report, or nil.
func Refusal(report model.Checked) error {
	mistakes := Mistakes(report)
	if mistakes == nil {
		return nil
	}
	return fmt.Errorf("a lens loses data: %s. If that is intended, pass --allow-loss (over HTTP, allowLoss)",
		strings.Join(mistakes, "; "))
}

// maxEarlyReaders is how many of the versions before it each of a proposal's is compared with, except the last.
// To compare every pair would make the report on a whole chain grow with its cube.
const maxEarlyReaders = 8

// unseen lists the fields of v that each other version in use will not see, and then those of its
// parent that v will not.
func (t *Trial) unseen(v *schema.Version, holders *itemHolders) (all []model.Unseen) {
	catalog := t.proposed.Catalog()
	add := func(reader uint32, writer *schema.Version) {
		var names []string
		for _, f := range hidden(t.proposed, writer, reader) {
			names = append(names, f.Path)
		}
		if names = append(names, holders.hidden(writer, reader)...); names != nil {
			all = append(all, model.Unseen{Version: reader, Fields: names})
		}
	}
	readers := slices.DeleteFunc(catalog.Versions(), func(other *schema.Version) bool {
		isLater := other.Number > v.Number && !t.amends(v) // and has a part of the report to itself
		return other == v || isLater || catalog.Retired(other.Number)
	})
	if v != t.versions[len(t.versions)-1] {
		readers = readers[max(len(readers)-maxEarlyReaders, 0):]
	}
	for _, other := range readers {
		add(other.Number, v)
	}
	if v.Parent != 0 {
		add(v.Number, catalog.Version(v.Parent))
	}
	return all
}

// hidden returns the fields of a version, by their full paths, that none of the readers can see.
func hidden(t *lens.Translator, v *schema.Version, readers ...uint32) (fields []schema.Field) {
	for _, table := range v.Tables {
		for _, f := range table.Fields {
			if !slices.ContainsFunc(readers, func(reader uint32) bool { return t.Reaches(f.Slot, reader) }) {
				fields = append(fields, schema.Field{Path: table.Name + "." + f.Path, Slot: f.Slot})
			}
		}
	}
	return fields
}
