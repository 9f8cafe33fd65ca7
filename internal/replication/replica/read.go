package replica

import "slices"

// A read is linearizable if the state has applied all that was committed when the read began. Only the
// leader knows how far that is, and only after a quorum has confirmed that it still leads:
//
//  1. The replica asks its leader for an index. One question serves all the reads that began before it.
//  2. The leader begins a round, in which each voter says whether it is still in the leader's term.
//  3. With a quorum, the leader answers with its commit index.
//  4. Once the replica has handed that index to its state machine, it gives out an Answer task.
//
// Nothing is sent again. If a message is lost, the host gives up on the read and begins another.

// reads are a replica's own reads, which are numbered by ticket.
type reads struct {
	wanted, asked uint64
	granted       []grant // oldest first
}

// A grant says that the reads up to a ticket may be answered from a state that has applied an index.
type grant struct{ ticket, index uint64 }

// leaderReads are the questions that wait for a round.
type leaderReads struct {
	round     uint64
	questions []readQuestion
}

type readQuestion struct {
	round              uint64
	address            string
	from, life, ticket uint64
}

// Read begins a read, and returns its ticket.
func (r *Replica) Read() (ticket uint64, err error) {
	if r.leader == 0 || !r.sound || r.outdated() {
		return 0, ErrNotHere
	}
	r.wanted = r.asked + 1
	r.finishLater()
	return r.wanted, nil
}

func (r *Replica) forgetReads() { r.asked, r.granted = r.wanted, nil }

func (r *Replica) onRead(from string, m *Message) {
	switch {
	case m.Kind == kindConfirm && m.Read.Term == r.head.Term:
		r.send(from, m.From, Message{Kind: kindConfirmed, Read: m.Read})
	case m.Kind == kindIndex && m.Read.Life == r.life:
		r.granted = append(r.granted, grant{m.Read.Number, m.Read.Index})
	case !r.leads():
	case m.Kind == kindAskIndex:
		t := r.tenure
		t.questions = append(t.questions, readQuestion{t.round + 1, from, m.From, m.Read.Life, m.Read.Number})
	case m.Kind == kindConfirmed && m.Read.Term == r.head.Term:
		f := r.follower(m.From)
		f.confirms = max(f.confirms, m.Read.Number)
	}
	r.finishLater()
}

// confirmReads takes steps 1 to 3.
func (r *Replica) confirmReads() {
	t := r.tenure
	if r.wanted > r.asked {
		if r.asked = r.wanted; t != nil {
			t.questions = append(t.questions, readQuestion{round: t.round + 1, from: r.ID, ticket: r.asked})
		} else {
			r.send(r.leaderAddress, r.leader, Message{Kind: kindAskIndex, Read: Read{Life: r.life, Number: r.asked}})
		}
	}
	if t == nil || len(t.questions) == 0 {
		return
	}
	if t.questions[len(t.questions)-1].round > t.round {
		t.round++
		for _, member := range r.latest().List {
			if member.ID != r.ID && r.quorum().includes(member.ID) {
				r.send(member.Address, member.ID, Message{Kind: kindConfirm, Read: Read{Term: r.head.Term, Number: t.round}})
			}
		}
	}
	if r.head.Commit < t.first {
		return
	}
	confirmed := r.quorum().agreed(func(id uint64) uint64 {
		if id == r.ID {
			return t.round
		}
		return r.follower(id).confirms
	})
	t.questions = slices.DeleteFunc(t.questions, func(q readQuestion) bool {
		if q.round > confirmed {
			return false
		} else if q.from == r.ID {
			r.granted = append(r.granted, grant{q.ticket, r.head.Commit})
		} else {
			r.send(q.address, q.from, Message{Kind: kindIndex, Read: Read{Life: q.life, Number: q.ticket, Index: r.head.Commit}})
		}
		return true
	})
}

// answerReads takes step 4.
func (r *Replica) answerReads() {
	var ticket uint64
	r.granted = slices.DeleteFunc(r.granted, func(g grant) bool {
		if !r.sound || r.refilling || g.index > r.handed {
			return false
		}
		ticket = max(ticket, g.ticket)
		return true
	})
	if ticket != 0 {
		r.task(Task{Kind: Answer, Index: ticket})
	}
}
