package upload

import (
	"context"
	"io"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/schema"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A File is one that is to be sent to a space.
type File struct {
	Space   string
	Ref     schema.FileRef
	Content io.ReaderAt
}

// SendAll is [Sender.Send] for many files. It sends the bytes of each directly behind those of the last, so a file costs no round
// trip of its own. It calls done once for each file, in any order: with nil if it is stored, or else with its [*Refusal].
// It fails only if ctx ends.
func (s *Sender) SendAll(ctx context.Context, files []File, done func(index int, refusal error)) error {
	b := batch{Sender: s, files: files, done: done, states: make([]state, len(files))}
	for next := 0; next < len(files); next++ {
		if b.states[next] == unsent && b.overlap(ctx, next) != nil {
			s.Close()
		}
		if b.states[next] == finished {
			continue
		}
		// A file that has met trouble goes alone, from where the server has got to.
		err := s.Send(ctx, files[next].Space, files[next].Ref, files[next].Content)
		if err != nil && ctx.Err() != nil {
			return err
		}
		b.finish(next, err)
	}
	return nil
}

type state int

const (
	unsent      state = iota
	inFlight          // it has no outcome yet
	interrupted       // the server may have some of it
	finished
)

// A batch is the files of one call of SendAll. A file's id on the connection is its index plus 1.
type batch struct {
	*Sender
	files  []File
	states []state
	done   func(int, error)
	// owed counts the files in flight.
	owed int
}

func (b *batch) finish(index int, refusal error) {
	b.states[index] = finished
	b.done(index, refusal)
}

// overlap sends the unsent files from one on, if the node can take them so, and waits for their outcomes.
func (b *batch) overlap(ctx context.Context, from int) (err error) {
	if b.socket == nil {
		if err = b.connect(ctx); err == nil {
			err = b.awaitWelcome(ctx)
		}
	}
	for i := from; i < len(b.files) && err == nil && b.overlaps; i++ {
		if b.states[i] == unsent {
			err = b.stream(ctx, i)
		}
	}
	for err == nil && (b.owed > 0 || b.window.Pings() > 0) {
		err = b.hear(ctx)
	}
	for i, s := range b.states {
		if s == inFlight {
			b.states[i] = interrupted
		}
	}
	b.owed = 0
	return err
}

// stream sends a file's bytes, until they end or it has its outcome.
func (b *batch) stream(ctx context.Context, index int) error {
	file := b.files[index]
	request := wire.FileRequest{Put: file.Ref.String(), Space: file.Space, ID: uint64(index + 1)}
	b.states[index], b.owed = inFlight, b.owed+1
	for at := int64(0); b.states[index] == inFlight && (at < file.Ref.Size || request.ID != 0); {
		if !b.window.Open() {
			if err := b.hear(ctx); err != nil {
				return err
			}
			continue
		}
		length := min(int64(b.window.Part()), file.Ref.Size-at)
		if err := b.sendPart(ctx, request, io.NewSectionReader(file.Content, at, length)); err != nil {
			return err
		}
		request, at = wire.FileRequest{}, at+length
	}
	return nil
}

// hear takes the answer to the oldest piece, or the outcome of a file.
func (b *batch) hear(ctx context.Context) error {
	answer, err := b.receive(ctx)
	if answer.ID == 0 {
		if err == nil {
			b.acknowledge()
		}
		return err
	}
	if answer.ID > uint64(len(b.files)) || b.states[answer.ID-1] != inFlight {
		return wire.ErrMalformed
	}
	b.owed--
	if index := int(answer.ID - 1); answer.Stored || err != nil && !slices.Contains(passing, answer.Code) {
		b.finish(index, err)
	} else {
		b.states[index] = interrupted
	}
	return nil
}
