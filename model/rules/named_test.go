package rules_test

import (
	"testing"

	"github.com/shapeshift-sync/shapeshift/model/lens"
	"github.com/shapeshift-sync/shapeshift/model/rules"
)

func TestARuleIsNamedAlsoWhileItsRefusalIsHeld(t *testing.T) {
	for _, held := range []string{"", lens.AwaitsReturn} {
		if name := rules.Named(lens.RuleRefused, held+`rule approval refuses the update of jobs "j"`); name != "approval" {
			t.Errorf("after %q, the rule is %q", held, name)
		}
	}
}
