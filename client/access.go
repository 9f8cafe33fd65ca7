package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/value"
)

// An edit that was rejected only because the token could not write to its space is sent again once the user has a token that can.

// noAccess begins the reason of such a rejection. The code [lens.Forbidden] has other causes too.
const noAccess = "the token does not allow writing to "

// network returns the configured one, with a source of tokens that notes what each may write.
func (c *Client) network() session.Network {
	network := c.config.Network
	if source := network.Token; source != nil {
		network.Token = func(ctx context.Context) (string, error) {
			token, err := source(ctx)
			c.mu.Lock()
			defer c.mu.Unlock()
			c.writable = writable(token)
			return token, err
		}
	}
	return network
}

// requeueForToken queues the edits that a new token lets the user send. If that cannot be saved, Sync tries again, and reports a failure.
func (c *Client) requeueForToken() error {
	defer c.session.Wake()
	err := cmp.Or(c.update(c.inherit), c.retryAllowed())
	c.mu.Lock()
	defer c.mu.Unlock()
	c.owesRequeue = err != nil
	return err
}

// retryAllowed retries the edits that lacked access. A retry goes to the back of the queue, so one that would there undo a later edit is left to the app.
func (c *Client) retryAllowed() error {
	isAllowed := func(e *Edit) bool {
		v := e.edit.Verdict
		return c.own(e) && v != nil && v.Code == lens.Forbidden && strings.HasPrefix(v.Reason, noAccess) && !e.notes.Overtaken &&
			slices.ContainsFunc(c.writable, func(pattern string) bool { ok, _ := path.Match(pattern, e.Space); return ok })
	}
	hasRetried := false
	err := c.update(func() error {
		allowed := c.editsWhere(isAllowed)
		replaced, restsOn := chainsOfFigures(c.translator, allowed)
		maps.Copy(replaced, enteredAgain(c.translator, allowed, c.queue))
		for _, e := range allowed {
			undoes := func(later *Edit) bool {
				return c.own(later) && later.id > e.id && later.edit.Ops[0].Again == nil && mayUndo(c.translator, e, later)
			}
			lacksBase := slices.ContainsFunc(restsOn[e], func(earlier *Edit) bool { return earlier.notes.Overtaken })
			if e.notes.Overtaken = replaced[e] || lacksBase || slices.ContainsFunc(c.queue, func(later *Edit) bool { return len(later.edit.Ops) > 0 && undoes(later) }); e.notes.Overtaken {
				c.saveEdit(e)
			} else if _, err := c.retry(e); err != nil {
				return err
			} else {
				hasRetried, c.requeues = true, c.requeues+1
			}
		}
		return nil
	})
	if hasRetried {
		c.session.Wake()
	}
	return err
}

// chainsOfFigures returns the edits to a sum that had left the screen when their user typed its figure again. To send both would count twice.
// A figure that was typed over others counts only its difference, and so rests on their edits.
func chainsOfFigures(t *lens.Translator, edits []*Edit) (replaced map[*Edit]bool, restsOn map[*Edit][]*Edit) {
	type sum struct {
		space string
		key   lens.Key
		slot  schema.Slot
	}
	replaced, shown, figures := map[*Edit]bool{}, map[sum][]*Edit{}, map[sum]value.Raw{}
	restsOn, typed := map[*Edit][]*Edit{}, map[sum]int{} // where the last typed figure is in shown
	for _, e := range edits {
		for _, op := range e.edit.Ops {
			for _, w := range op.Writes {
				at, slot := sum{e.Space, op.Key, w.Slot}, t.Slot(w.Slot)
				if w.Base == "" || slot == nil || t.MergeRule(slot, e.Version) != schema.MergeSum {
					continue
				} else if !w.Increment && w.Base.Apply(w.Value) != figures[at] {
					for _, earlier := range shown[at] {
						replaced[earlier] = true
					}
					shown[at], typed[at] = nil, 0
				} else if !w.Increment {
					restsOn[e], typed[at] = append(restsOn[e], shown[at][typed[at]:]...), len(shown[at])
				}
				shown[at], figures[at] = append(shown[at], e), w.Value
			}
		}
	}
	return replaced, restsOn
}

// enteredAgain returns the rejected edits with an item that their user added again once it had left the screen.
func enteredAgain(t *lens.Translator, rejected, queue []*Edit) map[*Edit]bool {
	if len(rejected) == 0 {
		return nil
	}
	found, addedAfter := map[*Edit]bool{}, map[[2]string]uint64{}
	for _, e := range slices.Concat(rejected, queue) {
		for _, item := range t.Additions(e.Version, e.edit.Ops) {
			if key := [2]string{e.Space, item}; e.edit.Ops[0].Again == nil {
				addedAfter[key] = max(addedAfter[key], e.notes.LastForbidden)
			}
		}
	}
	for _, e := range rejected {
		isRepeated := func(item string) bool { return addedAfter[[2]string{e.Space, item}] >= e.id }
		if slices.ContainsFunc(t.Additions(e.Version, e.edit.Ops), isRepeated) {
			found[e] = true
		}
	}
	return found
}

func (c *Client) noteForbidden(e *Edit) {
	if v := e.edit.Verdict; v != nil && v.Code == lens.Forbidden {
		s := c.space(e.Space)
		s.lastForbidden = max(s.lastForbidden, e.id)
	}
}

// mayUndo reports whether an edit may undo a later one. Two versions may keep one field in different slots.
func mayUndo(t *lens.Translator, edit, later *Edit) bool {
	return edit.Space == later.Space && slices.ContainsFunc(edit.edit.Ops, func(x lens.Op) bool {
		return slices.ContainsFunc(later.edit.Ops, func(y lens.Op) bool {
			clashes := func(a lens.Write) bool {
				slot := t.Slot(a.Slot)
				return a.Slot == lens.DeletedSlot || slices.ContainsFunc(y.Writes, func(b lens.Write) bool {
					return !(a.Increment && b.Increment) && (slot == nil || slices.Contains(slot.Field(), t.Slot(b.Slot)))
				})
			}
			movesItem := edit.Version != later.Version && (x.Move != nil || y.Move != nil)
			return x.Key == y.Key && (movesItem || slices.ContainsFunc(x.Writes, clashes))
		})
	})
}

// writable reads the patterns that a token lists for writing. A mistake here costs only a second rejection, or leaves the retry to the app.
func writable(token string) []string {
	_, rest, _ := strings.Cut(token, ".")
	encoded, _, _ := strings.Cut(rest, ".")
	payload, _ := base64.RawURLEncoding.DecodeString(encoded)
	var claims map[string]any
	_ = json.Unmarshal(payload, &claims)
	spaces, _ := claims["spaces"].(map[string]any)
	if text, ok := claims["spaces"].(string); ok {
		_ = json.Unmarshal([]byte(text), &spaces)
	}
	return patternsIn([]any{spaces["write"], claims["spaces_write"]})
}

func patternsIn(claim any) (patterns []string) {
	list, _ := claim.([]any)
	for _, item := range list {
		patterns = append(patterns, patternsIn(item)...)
	}
	text, _ := claim.(string)
	return append(patterns, strings.Fields(strings.ReplaceAll(text, ",", " "))...)
}
