package reads

import (
	"cmp"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/space"
)

// A CursorQuestion asks which of some cursors still mean what they meant when they were handed out.
// One does not if the cluster has since been put back to an older copy of its disks.
type CursorQuestion struct {
	Space   string
	Cursors []model.Cursor
	Epoch   uint64 // the cluster's
	// OnlyCopy says that the shard has one replica, so that no peer would have noticed an older copy.
	// A cursor that is too old to be checked is then not trusted.
	OnlyCopy bool
}

// LostCursors returns those of the cursors that are not places in the space's present history.
var LostCursors = space.Read[CursorQuestion, []model.Cursor]{
	Name: "lost cursors",
	Run: func(r *space.Reader, q CursorQuestion) (lost []model.Cursor, _ error) {
		v := r.Space(q.Space)
		for _, c := range q.Cursors {
			// A bare position is taken to be from the first epoch.
			if cmp.Or(c.Epoch, r.Translator().Catalog().FirstEpoch()) != q.Epoch || c.Position > v.Head() ||
				replaced(v, c.Position, c.Time) || q.OnlyCopy && c.Position <= v.Floor() {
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
