package main

import (
	"strings"
	"testing"
)

func TestStories(t *testing.T) {
	for _, s := range stories("../../../..") {
		for _, wrong := range s.wrong {
			t.Errorf("%s: %s", s.Name, wrong)
		}
	}
}

// A leader does not read the records of an op that no rule concerns.
func TestAnOpThatNoRuleConcernsIsAllowed(t *testing.T) {
	verdicts := map[string]int{}
	for seed := range uint64(40) {
		s := history(seed)
		if len(s.wrong) > 0 {
			t.Fatalf("%s: %s", s.Name, s.wrong[0])
		}
		for _, step := range s.Steps {
			verdicts[strings.Split(step.Want, " ")[0]]++
		}
	}
	if t.Log(verdicts); min(verdicts["allowed"], verdicts["refused"], verdicts["held"]) < 30 {
		t.Errorf("the histories are too dull: %v", verdicts)
	}
}
