package session

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/value"
	"github.com/shapeshift-sync/shapeshift/model/wire"
)

// A question is an [wire.Erased] that waits for its answer.
type question struct {
	wire.Erased
	answers chan<- *wire.Erased
	isSent  bool // on this connection
}

// Erased asks which of some records of a space have been erased. It waits through any time offline.
func (s *Session) Erased(ctx context.Context, space string, records []lens.Address) (answer *wire.Erased, _ error) {
	err := s.AskAll(ctx, []wire.Erased{{Space: space, Records: records}}, func(heard *wire.Erased) error {
		answer = heard
		return nil
	})
	return answer, err
}

// AskAll is [Session.Erased] for many questions, which share their round trips. It gives each answer to hear as it comes.
func (s *Session) AskAll(ctx context.Context, questions []wire.Erased, hear func(*wire.Erased) error) error {
	if len(questions) == 0 {
		return nil
	}
	answers := make(chan *wire.Erased, len(questions))
	s.mu.Lock()
	for _, q := range questions {
		q.ID = rand.Uint64N(value.MaxSafeInt)
		s.questions = append(s.questions, &question{Erased: q, answers: answers})
	}
	s.Wake()
	s.mu.Unlock()
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.questions = slices.DeleteFunc(s.questions, func(q *question) bool { return q.answers == answers })
	}()
	for range questions {
		select {
		case answer := <-answers:
			if err := hear(answer); err != nil {
				return err
			}
		case <-ctx.Done():
			return context.Cause(ctx)
		}
	}
	return nil
}

// planQuestions sends as many as the node takes. A brief connection may have room for only one.
func (c *connection) planQuestions() {
	together, most := c.can&wire.CanAskTogether != 0 && !c.window.Brief, 1
	if together {
		most = wire.MaxQuestions
	}
	var frame wire.Questions
	for i := 0; i < len(c.questions) && c.questioning < most; i++ {
		if q := c.questions[i]; !q.isSent {
			frame.Questions, q.isSent = append(frame.Questions, q.Erased), true
			c.questioning++
		}
	}
	if len(frame.Questions) > 0 && together {
		c.queue(&frame)
	} else if len(frame.Questions) > 0 {
		c.queue(&frame.Questions[0])
	}
}

func (c *connection) erased(f *wire.Erased) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.questioning = max(c.questioning-1, 0)
	if i := slices.IndexFunc(c.questions, func(q *question) bool { return q.ID == f.ID }); i >= 0 {
		c.questions[i].answers <- f
		c.questions = slices.Delete(c.questions, i, i+1)
	}
	c.Wake()
}
