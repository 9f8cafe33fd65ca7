package decide

import (
	"github.com/shapeshift-sync/shapeshift/internal/edge/auth"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// A guarding remembers whether the guards of scopes bind the edits of the run that was decided last.
type guarding struct {
	claims value.Raw
	sentTo string
	guard  *rules.Guard // nil if they do not
}

// obeyGuards has the guards judge the resolved edit, if its token holds only a part of the space.
func (w *work) obeyGuards(effects []lens.Effect) *lens.Error {
	if w.book.Scopes == nil {
		return nil
	}
	g := &w.guarding
	if g.claims != w.request.Claims || g.sentTo != w.sentTo() {
		*g = guarding{claims: w.request.Claims, sentTo: w.sentTo(), guard: w.newGuard()}
	}
	if g.guard == nil {
		return nil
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

func (w *work) newGuard() *rules.Guard {
	if w.request.Claims == "" {
		return nil
	}
	claims, _ := w.request.Claims.Decode().(map[string]any)
	if !auth.IsGuarded(claims, w.sentTo(), w.tx.Name()) {
		return nil
	}
	return &rules.Guard{Audience: w.book.Scopes.Audience(claims), Subject: w.request.Subject, Record: w.marks.Cells, Children: w.marks.ChildIDs}
}
