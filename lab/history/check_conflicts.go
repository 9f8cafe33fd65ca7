package history

import (
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// A notice tells either side of a conflict whose record has left the space. It names the positions of the two sides.
type notice struct {
	loser     string
	lost, won uint64
}

func (r *replay) noteNotices(e *lens.Effect) {
	if r.notices == nil {
		r.notices = map[notice]bool{}
	}
	for _, c := range e.Notices {
		r.notices[notice{c.Lost.Author, c.Lost.Position, c.Won.Position}] = true
		if !c.Settled {
			r.notices[notice{c.Won.Author, c.Lost.Position, c.Won.Position}] = true
		}
	}
}

// checkConflicts checks that the server lists exactly the conflicts that the log has left open, and that each device which follows the
// space has exactly those that concern it, besides its notices. The judge says whether they are the right ones.
func (r *replay) checkConflicts() {
	r.checkTold("the server", "", r.audit.Version, r.audit.Conflicts)
	for name, a := range r.authors {
		follows := slices.ContainsFunc(r.reads, func(rd *read) bool { return rd.Author == name })
		if follows && a.settled != nil && a.settled.Kept != nil && len(a.launches) > 0 {
			r.checkTold(name, name, a.launches[len(a.launches)-1].Version, a.settled.Kept.Conflicts)
		}
	}
}

// checkTold compares what somebody has told with the conflicts that concern an author, or with all if that is empty.
func (r *replay) checkTold(by, author string, version uint32, told []Conflict) {
	t, owed := r.versions.latest(), map[string]int{}
	for key, record := range r.state.All {
		for i := range record.Conflicts {
			if c := &record.Conflicts[i]; (author == "" || c.Concerns(author)) && t.Catalog().Version(version) != nil {
				if named, isShown := t.TranslateConflict(key, record, c, version, r.state); isShown {
					owed[compact(ConflictOf(r.name, named))]++
				}
			}
		}
	}
	for _, c := range told {
		isNotice := owed[compact(c)] <= 0 && author != "" && r.notices[notice{author, c.Lost, c.Won}]
		if c.Space == r.name && !isNotice {
			owed[compact(c)]--
		}
	}
	for c, count := range owed {
		if count > 0 {
			r.fail(NoQuietOverwrite, by+" does not tell of a conflict that is open", c)
		} else if count < 0 {
			r.fail(NoQuietOverwrite, by+" tells of a conflict that did not happen, or that is closed", c)
		}
	}
}
