package array_test

import "testing"

func TestEveryDeviceThatWroteAnItemsValueIsToldOfItsLoss(t *testing.T) {
	w := newWorld(t, three, false)
	late, first := w.tablet(2).sync().row("j", "Seal", "remark", "new"), w.tablet(2).sync().row("j", "Seal", "remark", "worn")
	var others []*tablet
	for range 70 {
		others = append(others, w.tablet(2).sync().row("j", "Seal", "remark", "worn"))
	}
	w.sync(first)
	w.sync(others...)
	w.sync(late)
	if lost := first.sync().lost(); lost != 1 {
		t.Errorf("the first to write it has lost %d times", lost)
	}
}
