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
		if a.settled == nil || a.settled.Kept == nil || len(a.launches) == 0 {
			continue
		} else if version := a.launches[len(a.launches)-1].Version; follows {
			r.checkTold(name, name, version, a.settled.Kept.Conflicts)
		} else {
			r.checkNoticed(name, version, a.settled.Kept.Conflicts)
		}
	}
}

// checkNoticed checks that a device which does not follow the space has a notice of each of its open conflicts there.
func (r *replay) checkNoticed(author string, version uint32, told []Conflict) {
	for _, c := range r.openConflicts(author, version) {
		if !slices.ContainsFunc(told, func(n Conflict) bool { return n.Lost == c.Lost && n.Won == c.Won }) {
			r.fail(NoQuietOverwrite, author+" has no notice of a conflict in another space", compact(c))
		}
	}
}

// openConflicts returns those that a version shows and that concern an author, or all if that is empty.
func (r *replay) openConflicts(author string, version uint32) (open []Conflict) {
	t := r.versions.latest()
	for key, record := range r.state.All {
		for i := range record.Conflicts {
			if c := &record.Conflicts[i]; (author == "" || c.Concerns(author)) && t.Catalog().Version(version) != nil {
				if named, isShown := t.TranslateConflict(key, record, c, version, r.state); isShown {
					open = append(open, ConflictOf(r.name, named))
				}
			}
		}
	}
	return open
}

// checkTold compares what somebody has told with the conflicts that concern an author, or with all if that is empty.
func (r *replay) checkTold(by, author string, version uint32, told []Conflict) {
	owed := map[string]int{}
	for _, c := range r.openConflicts(author, version) {
		owed[compact(c)]++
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
