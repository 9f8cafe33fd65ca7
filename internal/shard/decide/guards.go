package decide

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/resolve"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A guarding remembers whether the guards of scopes bind the edits of the run that was decided last.
type guarding struct {
	claims  value.Raw
	sentTo  string
	isBound bool
	guard   *rules.Guard // nil unless they do, and the rules have scopes
	// testified has the guard's answers to [work.testify], since a backlog has many edits to each record.
	testified map[testified]rules.Testimony
}

// isGuarded reports whether the edit's token holds only a part of the space.
func (w *work) isGuarded() bool {
	if g := &w.guarding; g.claims != w.request.Claims || g.sentTo != w.sentTo() {
		*g = w.newGuarding()
	}
	return w.guarding.isBound
}

// dropHiddenZeros comes before an edit takes its position: see [rules.Guard.DropZeros].
func (w *work) dropHiddenZeros(e *edit) {
	isChanged := false
	for i := 0; w.isGuarded() && w.guarding.guard != nil && i < len(w.edit.Ops); i++ {
		isChanged = w.guarding.guard.DropZeros(&w.edit.Ops[i]) || isChanged
	}
	if isChanged {
		w.rewrite(e)
	}
}

// beginGuarding comes before an edit is resolved.
func (w *work) beginGuarding() {
	if w.isGuarded() && w.guarding.guard != nil {
		w.guarding.guard.Begin()
	}
}

// witness returns the guard of the edit that is being resolved, or nil.
func (w *work) witness() resolve.Witness {
	if w.guarding.guard == nil {
		return nil
	}
	return w.guarding.guard
}

// obeyGuards has the guards judge the resolved edit, even if the resolver has rejected it. With no scopes in force it is held,
// since it could otherwise take a record that the next rules would have kept from its writer.
func (w *work) obeyGuards(out *resolve.Outcome) *lens.Error {
	var verdict rules.Verdict
	switch g := &w.guarding; {
	case !g.isBound, g.guard == nil && out.Rejection != nil && out.Op == 0:
	case g.guard == nil:
		return rejection(lens.RuleUndecided, "rule %s cannot judge the edit: its token holds a part of the space, and the rules have no scopes", rules.ScopeGuard)
	case out.Rejection != nil:
		verdict = g.guard.Rejected(w.edit.Ops, out.Op, w.stamp)
	default:
		verdict = g.guard.Edit(w.edit.Ops, out.Effects, w.stamp)
	}
	if verdict.Code == "" {
		return nil
	}
	return &lens.Error{Code: verdict.Code, Reason: verdict.Reason}
}

var quotedID = regexp.MustCompile(`"(?:[^"\\]|\\.)*"`)

// withoutOthersIDs leaves in the reason for a guarded edit only the ids that the edit itself names. Any other, such as that of a parent,
// is a value of a record which its author may not read. Reasons quote all ids. A rule's has one, and then the words of the rule's author.
func (w *work) withoutOthersIDs(problem *lens.Error) *lens.Error {
	mayQuoteOthers := strings.Contains(problem.Reason, `"`) && problem.Code != lens.Invalid // an invalid edit is told only of its own values
	if !mayQuoteOthers || !w.isGuarded() {
		return problem
	}
	isOfRule, count := rules.Named(problem.Code, problem.Reason) != "", 0
	return &lens.Error{Code: problem.Code, Reason: quotedID.ReplaceAllStringFunc(problem.Reason, func(quoted string) string {
		id, _ := strconv.Unquote(quoted)
		if count++; isOfRule && count > 1 || slices.ContainsFunc(w.edit.Ops, func(op lens.Op) bool { return namesID(&op, id) }) {
			return quoted
		}
		return "(id withheld)"
	})}
}

// shortestCutID is the length to which some reasons cut an id.
const shortestCutID = 60

// namesID reports whether an op has an id, of which a reason may have only the start.
func namesID(op *lens.Op, id string) bool {
	is := func(whole string) bool {
		return whole == id || len(id) >= shortestCutID && strings.HasPrefix(whole, id)
	}
	return is(op.ID) || op.Move != nil && is(op.Move.To.ID) || slices.ContainsFunc(op.Parents, func(p lens.Parent) bool { return is(p.ID) }) ||
		slices.ContainsFunc(op.Writes, func(w lens.Write) bool { return is(w.Value.Text()) })
}

// sentTo returns the space to which the run's author sent it.
func (w *work) sentTo() string {
	if redo := w.run.Redo; redo != nil && redo.Via != "" {
		return redo.Via
	}
	return w.run.Space
}

func (w *work) newGuarding() guarding {
	g := guarding{claims: w.request.Claims, sentTo: w.sentTo()}
	if !auth.MayHoldParts(w.request.Claims) {
		return g
	}
	claims, _ := w.request.Claims.Decode().(map[string]any)
	if g.isBound = auth.IsGuarded(claims, w.sentTo(), w.tx.Name()); g.isBound && w.book.Scopes != nil {
		m := w.openMarks()
		g.testified = map[testified]rules.Testimony{}
		g.guard = &rules.Guard{
			Audience: w.book.Scopes.Audience(claims), Subject: w.request.Subject, Record: w.readToJudge, Children: m.ChildIDs, History: departures{history{w}}, Tenures: tenures{w},
			HasHadArrivals: !auth.IsGuarded(claims, w.sentTo(), w.sentTo()),
			Departed: func(key lens.Key) (*lens.Record, uint64) {
				record, left := departed(w.tx.View, key)
				return record.Public(), left
			},
			Conflicts: func(key lens.Key) []lens.Conflict { return m.Record(key.Table, key.ID).Public().Clone().Conflicts },
		}
	}
	return g
}
