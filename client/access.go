package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"encoding/json"
	"path"
	"slices"
	"strings"

	"github.com/shapeshift-sync/shapeshift/client/session"
	"github.com/shapeshift-sync/shapeshift/model/lens"
)

// An edit that was rejected only because the token could not write to its space is sent again once the user has a token that can.

// noAccess begins the reason of such a rejection. The code [lens.Forbidden] has other causes too.
const noAccess = "the token does not allow writing to "

// retriesPerCommit is how many edits are queued again in one commit.
const retriesPerCommit = 1024

// network returns the configured one, with a source of tokens that notes what each may write.
func (c *Client) network() session.Network {
	network := locked(c, &c.config.Network)
	network.Token = func(ctx context.Context) (string, error) {
		token, err := c.token(ctx, locked(c, &c.config.User))
		c.mu.Lock()
		defer c.mu.Unlock()
		c.writable = writable(token)
		return token, err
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

// waitsForAccess reports whether only the device has an edit, and will send it again once its user may write to its space.
func (e *Edit) waitsForAccess() bool {
	v := e.edit.Verdict
	return v != nil && v.Code == lens.Forbidden && strings.HasPrefix(v.Reason, noAccess) && !e.notes.Overtaken
}

// retryAllowed retries the edits that lacked access. Some are left to the app: one that its user may have entered again,
// one that was made on top of such an edit, and one that would undo a later edit from the back of the queue.
func (c *Client) retryAllowed() error {
	isAllowed := func(e *Edit) bool {
		return c.own(e) && e.waitsForAccess() &&
			slices.ContainsFunc(c.writable, func(pattern string) bool { ok, _ := path.Match(pattern, e.Space); return ok })
	}
	hasRetried := false
	err := c.update(func() error {
		allowed := c.editsWhere(isAllowed)
		if len(allowed) == 0 {
			return nil
		}
		// A rejection can be heard on a connection that has access already, so later edits may have been applied.
		others := c.editsWhere(func(e *Edit) bool { return c.own(e) && (e.edit.Verdict == nil || e.isApplied()) })
		enteredAgain := mayBeEnteredAgain(c.translator, allowed, others)
		var left, taken []*Edit
		for _, e := range allowed {
			isBase := func(earlier *Edit) bool {
				return e.notes.LastForbidden < earlier.id && restsOn(c.translator, e, earlier)
			}
			isUndone := func(later *Edit) bool {
				isNew := len(later.edit.Ops) > 0 && later.edit.Ops[0].Again == nil
				return isNew && later.id > e.id && mayUndo(c.translator, e, later)
			}
			if enteredAgain[e] || slices.ContainsFunc(left, isBase) || slices.ContainsFunc(others, isUndone) {
				e.notes.Overtaken, left = true, append(left, e)
				c.saveEdit(e)
				continue
			}
			taken = append(taken, e)
		}
		for most := retriesPerCommit; len(taken) > 0; {
			some := taken[:min(most, len(taken))]
			if _, err := c.retry(some...); err != nil && len(some) > 1 { // a storage that is nearly full may take them one by one
				most = 1
				continue
			} else if err != nil {
				return err
			}
			taken = taken[len(some):]
			hasRetried, c.requeues = true, c.requeues+1
		}
		return nil
	})
	if hasRetried {
		c.session.Wake()
	}
	return err
}

// mayBeEnteredAgain returns those of some rejected edits after whose loss from the screen their user added to the same place.
// No values are compared, since the second entry may be in other words.
func mayBeEnteredAgain(t *lens.Translator, rejected, others []*Edit) map[*Edit]bool {
	found, addedAfter := map[*Edit]bool{}, map[[2]string]uint64{}
	for _, e := range slices.Concat(rejected, others) {
		for _, place := range t.PlacesAddedTo(e.Version, e.edit.Ops) {
			key := [2]string{e.Space, place}
			addedAfter[key] = max(addedAfter[key], e.notes.LastForbidden)
		}
	}
	for _, e := range rejected {
		isRepeated := func(place string) bool { return addedAfter[[2]string{e.Space, place}] >= e.id }
		found[e] = slices.ContainsFunc(t.PlacesAddedTo(e.Version, e.edit.Ops), isRepeated)
	}
	return found
}

// restsOn reports whether an edit changes what an earlier one had written, or needs a record that it created.
func restsOn(t *lens.Translator, edit, earlier *Edit) bool {
	isCreated := func(key lens.Key) bool {
		return edit.Space == earlier.Space && slices.ContainsFunc(earlier.edit.Ops, func(op lens.Op) bool { return op.Create && op.Key == key })
	}
	needsRecord := func(op lens.Op) bool {
		for link, id := range op.Links(t.LinksOf(edit.Version, op.Table)) {
			if isCreated(lens.Key{Table: link.Table, ID: id}) {
				return true
			}
		}
		return isCreated(op.Key)
	}
	return slices.ContainsFunc(edit.edit.Ops, needsRecord) || mayUndo(t, earlier, edit)
}

func (c *Client) noteForbidden(e *Edit) {
	if v := e.edit.Verdict; v != nil && v.Code == lens.Forbidden {
		s := c.space(e.Space)
		s.lastForbidden, s.forbidden = max(s.lastForbidden, e.id), append(s.forbidden, e)
	}
}

// noteOvertaken leaves to the app the earlier edits that an applied one has passed, if they lacked access or turn out to. The device
// may forget the applied edit, and could then no longer tell whether a retry would repeat or undo it.
func (c *Client) noteOvertaken(applied *Edit) {
	isPassed := func(e *Edit) bool {
		return e.id < applied.id && e.Space == applied.Space && e.notes.User == applied.notes.User
	}
	s := c.space(applied.Space)
	ahead, _ := slices.BinarySearchFunc(c.queue, applied, byID)
	for _, e := range slices.Concat(s.forbidden, c.queue[:ahead]) {
		if isPassed(e) && c.has(e) && !e.notes.Overtaken {
			e.notes.Overtaken = true
			c.saveEdit(e)
		}
	}
	s.forbidden = slices.DeleteFunc(s.forbidden, func(e *Edit) bool { return isPassed(e) || !c.has(e) })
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
	return patternsIn([]any{spaces["write"], spaces["write_part"], claims["spaces_write"], claims["spaces_write_part"]})
}

func patternsIn(claim any) (patterns []string) {
	list, _ := claim.([]any)
	for _, item := range list {
		patterns = append(patterns, patternsIn(item)...)
	}
	text, _ := claim.(string)
	return append(patterns, strings.Fields(strings.ReplaceAll(text, ",", " "))...)
}
