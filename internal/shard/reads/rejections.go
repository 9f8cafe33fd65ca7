package reads

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
	"github.com/shapeshift-sync/shapeshift/internal/shard/decide"
	"github.com/shapeshift-sync/shapeshift/internal/shard/program"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// Rejections reads the space's rejected edits in the order of the log, which is the order in which to apply them again. Those that
// were forbidden have no place there, and come first. AfterKey is a position, or else the key of one of those.
var Rejections = define("rejections", func(s *scene) (model.Rejections, *model.Problem) {
	const keyMark = "k"
	page, room, last := model.Rejections{Rejections: []model.Rejection{}}, s.budget(), cmp.Or(s.AfterKey, keyMark)
	add := func(next string, describe func() model.Rejection) bool {
		if room.spent() {
			page.Next = &last
			return false
		}
		j := describe()
		page.Rejections, last = append(page.Rejections, j), next
		room.take(len(j.Reason))
		return true
	}
	position, notPosition := strconv.ParseUint(last, 10, 53)
	if notPosition != nil {
		encoded, isKey := strings.CutPrefix(last, keyMark)
		after, err := hex.DecodeString(encoded)
		if position = 0; !isKey || err != nil {
			return page, model.BadRequest.With("after must be the next of an earlier page")
		}
		for key, t := range decide.Trespasses(s.View, string(after)) {
			if !add(keyMark+hex.EncodeToString([]byte(key)), func() model.Rejection { return s.describeTrespass(t) }) {
				return page, nil
			}
		}
	}
	for kept := range decide.KeptAfter(s.View, position) {
		if !add(strconv.FormatUint(kept.Position, 10), func() model.Rejection { return s.describeKept(kept, &room) }) {
			break
		}
	}
	return page, nil
})

func (s *scene) describeTrespass(t *decide.Trespass) model.Rejection {
	return model.Rejection{
		Time: timeOf(t.Time), Version: t.Version, Subject: t.Subject, Author: t.Author, Launch: launchOf(t.Writer, t.Subject, t.Author, s.Space),
		Seq: t.Seq, Count: t.Count, Code: t.Code, Reason: t.Reason,
	}
}

// describeKept puts a rejected edit into its writer's words, and takes their size from a page.
func (s *scene) describeKept(kept *decide.Kept, room *pageRoom) model.Rejection {
	j := model.Rejection{
		Time: timeOf(kept.Time), Version: kept.Version, Subject: kept.Subject, Author: kept.Author,
		Launch: launchOf(kept.Writer, kept.Subject, kept.Author, cmp.Or(kept.Via, s.Space)), Seq: kept.Seq, Count: 1,
		Code: kept.Code, Reason: kept.Reason, Rule: rules.Named(kept.Code, kept.Reason), Position: kept.Position, Reapplied: kept.Reapplied,
	}
	draft, _ := program.Decode(kept.Text) // a device's edit has none
	ops, isDecoded := opsOf(kept)
	hasValues := func(op lens.Op) bool { return len(op.Writes) > 0 || op.Move != nil }
	if kept.Code == lens.RecordErased && isDecoded && !slices.ContainsFunc(ops, hasValues) {
		return j // nothing of it is left
	}
	if j.Keep = keepOf(ops); isArray(draft.Ops) {
		j.Ops = json.RawMessage(draft.Ops)
	} else if isDecoded {
		named := []lens.NamedOp{}
		for i := range ops {
			named = append(named, s.t.Describe(kept.Version, &ops[i]))
		}
		s.use(weighOps(named))
		j.Ops, _ = json.Marshal(named) // they hold only values that have passed their check
	}
	if j.Ops == nil || kept.Code == lens.Invalid && kept.Text == "" {
		j.Raw = []byte(cmp.Or(draft.Ops, kept.Body)) // its version may have no words for some of it
	}
	room.grow(len(j.Ops) + 2*len(j.Raw))
	return j
}

// opsOf returns the ops of a kept edit, if it has a body that can be read.
func opsOf(kept *decide.Kept) (_ []lens.Op, ok bool) {
	var edit wire.Edit
	if kept.Body == "" || edit.Decode(kept.Body) != nil {
		return nil, false
	}
	return edit.Ops, true
}

// isArray reports whether text is a JSON array that any reader could decode, even from deep in an answer.
func isArray(text string) bool {
	const depth = 16
	nested := strings.Repeat("[", depth) + text + strings.Repeat("]", depth)
	return strings.HasPrefix(text, "[") && utf8.ValidString(text) && json.Valid([]byte(nested))
}

// rejectedEdits returns a page of the kept edits after After, and up to end, that would have changed the
// records or added to their lists. The page has all of them through the position returned.
func (s *scene) rejectedEdits(end uint64, records map[lens.Key]*lens.Record) (page []model.Rejection, through uint64) {
	room := s.budget()
	for kept := range decide.KeptAfter(s.View, s.After) {
		if s.use(0); kept.Position > end || s.stopped != nil {
			break
		}
		targets, _ := program.TargetsOf(s.t, kept)
		if !slices.ContainsFunc(targets, func(a lens.Address) bool { return records[a.Key] != nil }) {
			continue
		}
		if room.spent() {
			return page, through
		}
		page, through = append(page, s.describeKept(kept, &room)), kept.Position
		room.take(len(kept.Reason))
	}
	return page, end
}
