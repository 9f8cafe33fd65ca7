package reads

import (
	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/query"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A CursorQuestion asks which of some cursors of the present epoch still mean what they meant when they were handed out.
// One does not if the cluster has since been put back to an older copy of its disks, which begins no epoch.
type CursorQuestion struct {
	Space   string
	Cursors []model.Cursor
	// OnlyCopy says that the shard has one replica, so that no peer would have noticed an older copy.
	// A cursor that is too old to be checked is then not trusted.
	OnlyCopy bool
}

// LostCursors returns those of the cursors that are not places in the space's present history.
var LostCursors = query.Read[CursorQuestion, []model.Cursor]{
	Name: "lost cursors",
	Only: func(q CursorQuestion) string { return q.Space },
	Run: func(r *space.Reader, q CursorQuestion) (lost []model.Cursor, _ error) {
		v := r.Space(q.Space)
		for _, c := range q.Cursors {
			if c.Position > v.Head() || replaced(v, c.Position, c.Time) || q.OnlyCopy && c.Position <= v.Floor() {
				lost = append(lost, c)
			}
		}
		return lost, nil
	},
}

// replaced reports whether the log holds another change at a position than the one made at that time.
func replaced(v *space.View, position, time uint64) bool {
	return time != 0 && position > v.Floor() && v.TimeAt(position) != time
}
