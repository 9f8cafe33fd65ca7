package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/pending"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A request for a move is tried on one node for moveTimeout, and after movePause on the next.
const (
	moveTimeout = 30 * time.Second
	movePause   = 500 * time.Millisecond
)

// maxStrangers is how often something else may answer in a node's place, although the device syncs in between, before a move fails.
const maxStrangers = 5

// errStranger may be from a captive portal, which ends, or from a proxy that will never pass the request on.
var errStranger = errors.New("something other than a node answered")

// A MoveError is the server's refusal of a move. docs/reference/http.md lists the codes. It has none if a proxy keeps answering instead.
type MoveError struct{ Code, Detail string }

func (e *MoveError) Error() string { return e.Detail }

// A MoveOption qualifies a move.
type MoveOption int

// CutOff has the server reject, and keep, the later edits of those who may write to the record's old space and not to its new one.
const CutOff MoveOption = 1

// Move moves a record to another space, with its children, once the edits made so far have their verdicts. It
// returns when the device shows the result. If ctx ends first, it may or may not happen, and to ask again is safe.
// It needs a connection, but not the record. An app that may be offline calls [Space.QueueMove].
// It is never made for another user than the one who asked: it then fails with [ErrUserChanged].
func (s *Space) Move(ctx context.Context, collection, id, to string, options ...MoveOption) error {
	body, _ := json.Marshal(map[string]any{"to": to, "cutOff": slices.Contains(options, CutOff)}) // it holds only text and a flag
	c, network := s.client.caller(), &s.client.config.Network
	sync := func() error { return c.syncAnd(ctx, func() error { return nil }) } // a move needs no room to overwrite erased values
	if err := sync(); err != nil {
		return err
	}
	client := c.httpClient(moveTimeout)
	defer client.CloseIdleConnections()
	path := fmt.Sprintf("%s/move?version=%d&key=%s", s.pathOf(collection, id), c.version.Number, rand.Text())
	for try, strangers := 0, 0; ; try++ {
		node := httpURL(network.URLs[try%len(network.URLs)])
		refusal, err := c.askToMove(ctx, client, node+path, to, body)
		if refusal != nil {
			return refusal
		} else if err == nil {
			return sync()
		} else if errors.Is(err, ErrUserChanged) {
			return err
		} else if errors.Is(err, errStranger) {
			if strangers++; strangers == maxStrangers {
				return &MoveError{Detail: err.Error()}
			} else if err := sync(); err != nil {
				return err
			}
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w, after: %w", context.Cause(ctx), err)
		case <-time.After(movePause):
		}
	}
}

// askToMove asks one node. Its error is a delay.
func (c caller) askToMove(ctx context.Context, client *http.Client, target, to string, body []byte) (*MoveError, error) {
	text, refusal, err := c.request(ctx, client, http.MethodPost, target, body)
	var answer struct {
		To      string
		Arrived any
	}
	if refusal == nil && err == nil && (json.Unmarshal(text, &answer) != nil || answer.To != to || answer.Arrived == nil) {
		err = fmt.Errorf("%w %d", errStranger, http.StatusOK)
	}
	return refusal, err
}

// QueueMove moves a record to another space, with its children, and there gives it the fields in set, which may be nil. It is an edit:
// it returns once it is safe on the device, keeps its place among the others, and gets a verdict. Until then the record stays on show here.
// If the move or the fields are refused, neither takes effect.
func (s *Space) QueueMove(collection, id, to string, set map[string]any, options ...MoveOption) (*Edit, error) {
	if err := wire.CheckSpace(to); err != nil {
		return nil, err
	}
	var named []lens.NamedOp
	if len(set) > 0 {
		named = withoutBlanks(lens.NamedOp{Op: lens.Update.String(), Collection: collection, ID: id, Set: set})
	}
	return s.write(func(e *pending.Edit) error {
		return s.shown().Transfer(e, collection, id, lens.Transfer{To: to, CutOff: slices.Contains(options, CutOff)}, named...)
	})
}
