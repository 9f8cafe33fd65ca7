package reads

import (
	"cmp"
	"sort"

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

// A LostCursor is not a place in the space's present history.
type LostCursor struct {
	Cursor model.Cursor
	// Shared is a position by which a record must have come, to be surely the one that the cursor's reader knew by its id.
	// It is unset if the cursor is only too old to be checked, and no id has changed hands since.
	Shared *uint64
}

// LostCursors returns those of the cursors that are not places in the space's present history.
var LostCursors = space.Read[CursorQuestion, []LostCursor]{
	Name: "lost cursors",
	Run: func(r *space.Reader, q CursorQuestion) (lost []LostCursor, _ error) {
		v := r.Space(q.Space)
		for _, c := range q.Cursors {
			// A bare position is taken to be from the first epoch.
			isEarlier := cmp.Or(c.Epoch, r.Translator().Catalog().FirstEpoch()) != q.Epoch
			switch {
			case isEarlier || c.Position > v.Head() || replaced(v, c.Position, c.Time):
				lost = append(lost, LostCursor{c, new(shared(v, c, isEarlier))})
			case !q.OnlyCopy || c.Position > v.Floor():
			case v.Reused() > c.Position:
				lost = append(lost, LostCursor{c, new(c.Position)})
			default:
				lost = append(lost, LostCursor{Cursor: c})
			}
		}
		return lost, nil
	},
}

// CursorAt returns the whole cursor of the position After.
var CursorAt = define("cursor", func(s *scene) (*model.Cursor, *model.Problem) { return s.cursor(s.After), nil })

// shared finds where the two histories part. Whatever has been logged since they did is later than the cursor.
// If the cursor has no time, or is older than the log, one from an earlier epoch is good only up to the space's first restore.
func shared(v *space.View, c model.Cursor, isEarlier bool) uint64 {
	floor, position := v.Floor(), min(c.Position, v.Head())
	if c.Time != 0 && (floor == 0 || position > floor) {
		position = floor + uint64(sort.Search(int(position-floor), func(i int) bool { return v.TimeAt(floor+1+uint64(i)) > c.Time }))
	} else if isEarlier {
		position = min(position, v.FirstRestorePoint())
	}
	if c.Reused > position {
		return 0
	}
	return position
}

// replaced reports whether the log holds another change at a position than the one made at that time.
func replaced(v *space.View, position, time uint64) bool {
	return time != 0 && position > v.Floor() && v.TimeAt(position) != time
}
