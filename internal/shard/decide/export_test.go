package decide

// TakeFullSteps turns the shortcuts off.
func (d *Decider) TakeFullSteps() { d.noShortcuts = true }
