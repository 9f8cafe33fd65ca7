package source

import "context"

// An intake carries the stream to the cluster. While the cluster decides one batch, it plans the next.
type intake struct {
	*session
	chunks <-chan chunk
	// ahead has at most one stretch, which comes before all that is in chunks.
	ahead chan *stretch
}

// A stretch is the chunks that make one batch.
type stretch struct {
	events       []event
	last         chunk
	transactions []transaction // those that have events
	hasBarrier   bool
	// early is a plan that was made while the last batch was being sent, or nil. A refusal, a retry or a write-back outdates it.
	early *planning
}

// fresh returns the chunks, or nil while a stretch must go before them.
func (in *intake) fresh() <-chan chunk {
	if len(in.ahead) > 0 {
		return nil
	}
	return in.chunks
}

// take adds to a chunk those that have come since, up to a batch.
func (in *intake) take(first chunk) *stretch {
	s := new(stretch)
	for c, size := first, 0; ; c = <-in.chunks {
		s.last, s.events, size = in.stream.taken(c), append(s.events, c.events...), size+c.bytes
		if len(c.events) > 0 {
			s.transactions = append(s.transactions, c.of)
		}
		s.hasBarrier = s.hasBarrier || in.back.awaits(c.barrier)
		if len(in.chunks) == 0 || len(s.events) >= batchRows || size >= batchBytes {
			return s
		}
	}
}

// carry sends a stretch, and then goes on with a round of write-back that was waiting for it.
func (in *intake) carry(ctx context.Context, s *stretch) error {
	if len(s.events) > 0 {
		if err := in.awaitVisible(ctx, s.transactions); err != nil {
			return err
		}
		p, err := in.currentPlan(ctx, s)
		if err != nil {
			return err
		}
		in.state.Place = s.last.place
		in.state.noteTwins(s.events)
		if err := p.carryOut(ctx, func() error { return in.planAhead(ctx) }); err != nil {
			return err
		}
	}
	if s.last.end != 0 {
		in.state.Confirmed, in.status.SentAsOf = s.last.end, s.last.committed
	}
	if s.hasBarrier {
		return in.finishRound(ctx)
	}
	return nil
}

func (in *intake) currentPlan(ctx context.Context, s *stretch) (*planning, error) {
	if s.early != nil && s.early.isCurrent() {
		return s.early, nil
	}
	return in.plan(ctx, s.events)
}

func (in *intake) planAhead(ctx context.Context) (err error) {
	if len(in.chunks) == 0 {
		return nil
	}
	s := in.take(<-in.chunks)
	if len(s.events) > 0 {
		s.early, err = in.plan(ctx, s.events)
	}
	in.ahead <- s
	return err
}
