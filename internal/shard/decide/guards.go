package decide

import (
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A guarding remembers whether the guards of scopes bind the edits of the run that was decided last.
type guarding struct {
	claims  value.Raw
	sentTo  string
	isBound bool
	guard   *rules.Guard // nil unless they do, and the rules have scopes
}

// obeyGuards has the guards judge the resolved edit, if its token holds only a part of the space. With no scopes in force it is held,
// since it could otherwise take a record that the next rules would have kept from its writer.
func (w *work) obeyGuards(effects []lens.Effect) *lens.Error {
	g := &w.guarding
	if g.claims != w.request.Claims || g.sentTo != w.sentTo() {
		*g = w.newGuarding()
	}
	if !g.isBound {
		return nil
	} else if g.guard == nil {
		return rejection(lens.RuleUndecided, "rule %s cannot judge the edit: its token holds a part of the space, and the rules have no scopes", rules.ScopeGuard)
	} else if verdict := g.guard.Edit(w.edit.Ops, effects, w.stamp); verdict.Code != "" {
		return &lens.Error{Code: verdict.Code, Reason: verdict.Reason}
	}
	return nil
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
		g.guard = &rules.Guard{Audience: w.book.Scopes.Audience(claims), Subject: w.request.Subject, Record: w.marks.Cells, Children: w.marks.ChildIDs}
	}
	return g
}
