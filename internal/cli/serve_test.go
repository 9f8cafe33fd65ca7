package cli

import (
	"errors"
	"testing"
	"time"
)

type closer chan error

func (c closer) Close() error { return <-c }

func TestANodeThatCannotCloseStillEnds(t *testing.T) {
	node := make(closer, 1)
	failure := errors.New("its own error")
	if node <- failure; closeWithin(node, time.Hour) != failure {
		t.Error("the error of a close was lost")
	}
	defer close(node)
	if closeWithin(node, time.Millisecond) == nil {
		t.Error("a close that hangs was reported as done")
	}
}
