package resolve_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/must"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

const facilityAsPostings = `{convert: jobs.facility, to: {postings: {type: array, of: {facility: string, current: bool}}},
	down: 'postings.filter(p, p.?current.orValue(false)).map(p, p.facility).first()',
	up: 'cel.bind(all, was.postings == null ? [] : was.postings, all.map(p, p.with({"current": p.facility == facility})) +
		(all.exists(p, p.facility == facility) ? [] : [{"facility": facility, "current": true}]))'},
	{extract: jobs.postings, parent: user, key: facility}`

// Ana's older app and Bo's newer one take turns, in each way that three steps allow.
func TestRowsThatARestoreHasChangedHaveAConflict(t *testing.T) {
	places := []string{"Hull", "York", "Bath"}
	for turns := range 1 << len(places) {
		for _, order := range []string{"ab", "ba"} {
			h := newHistoryOf(values{"facility": "Leeds"}, `{create: jobs, fields: {facility: string}}`, facilityAsPostings)
			rows := func() (all []string) {
				for _, row := range h.server.Public.List(2, "postings") {
					all = append(all, fmt.Sprint(row["facility"], row["current"]))
				}
				return slices.Sorted(slices.Values(all))
			}
			for i, place := range places {
				if turns>>i&1 == 0 {
					saveKnowingly(h.ana, "j", values{"facility": place})
					continue
				}
				h.bo.Sync()
				must.Get(h.bo.Edit(2, []lens.NamedOp{{Op: "create", Collection: "postings", ID: place, Set: values{"user": "j", "facility": place, "current": false}}}, false))
				h.bo.Sync()
			}
			want := rows()
			h.restore(order)
			if isSame, isTold := slices.Equal(rows(), want), len(h.conflicts()) > 0; isSame == isTold {
				t.Errorf("with the turns %03b in the order %s the rows are %v with %q, and were %v", turns, order, rows(), h.conflicts(), want)
			} else if keepLostSides(h.bo); order == "ab" && !slices.Equal(rows(), want) { // in the other order a kept row can give way
				t.Errorf("with the turns %03b a keep gives %v, and not %v", turns, rows(), want)
			}
		}
	}
}
