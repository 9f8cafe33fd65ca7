package gateway_test

import (
	"fmt"
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/wire"
)

func manyQuestions(count int) *wire.Questions {
	frame := new(wire.Questions)
	for i := range count {
		frame.Questions = append(frame.Questions, wire.Erased{ID: uint64(i), Space: fmt.Sprint("g", i, ":crew")})
	}
	return frame
}

func TestQuestionsThatAreAskedTogetherEachGetAnAnswer(t *testing.T) {
	t.Parallel()
	d := startNodes(t, 1, nil)[0].dial(t, hello("ana:*", 5))
	for range 2 {
		d.send(manyQuestions(wire.MaxQuestions))
		answered := map[uint64]bool{}
		for len(answered) < wire.MaxQuestions {
			answer := await[*wire.Erased](d)
			if answered[answer.ID] || answer.Space != fmt.Sprint("g", answer.ID, ":crew") {
				t.Fatalf("the node answers %+v", answer)
			}
			answered[answer.ID] = true
		}
	}
}

func TestADeviceMayNotHaveTooManyQuestionsOpen(t *testing.T) {
	t.Parallel()
	survivor, _ := outage(t)
	frame := manyQuestions(wire.MaxQuestions + 1)
	for i := range frame.Questions {
		frame.Questions[i].Space = crew
	}
	survivor.dial(t, hello("ana:*", 5), frame).awaitClose(wire.Malformed)
}
