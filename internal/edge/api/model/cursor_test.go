package model_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/internal/edge/api/model"
)

func TestTheCursorsOfEveryReleaseAreRead(t *testing.T) {
	for text, want := range map[string]model.Cursor{
		"17":            {Position: 17},
		"17.e2.t3":      {Position: 17, Epoch: 2, Time: 3},
		"17.e2.t3.r10":  {Position: 17, Epoch: 2, Time: 3}, // release 0.1 put a position there
		"17.e2.t3.r010": {Position: 17, Epoch: 2, Time: 3, Catalog: 36},
		"17.r05":        {Position: 17, Catalog: 5},
	} {
		got, err := model.ParseCursor(text)
		again, _ := model.ParseCursor(got.String())
		if err != nil || got != want || again != want {
			t.Errorf("%s is read as %#v and then as %#v, with the error %v", text, got, again, err)
		}
	}
	for _, text := range []string{"17.r", "17.r0-1", "17.r05.r06", "17.r05.e2"} {
		if _, err := model.ParseCursor(text); err == nil {
			t.Errorf("%s is taken for a cursor", text)
		}
	}
}
