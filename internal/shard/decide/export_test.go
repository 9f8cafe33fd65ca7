package decide

// TakeFullSteps turns the shortcuts off.
func (d *Decider) TakeFullSteps() { d.noShortcuts = true }

// AlwaysForecast has every run resolved ahead.
func (d *Decider) AlwaysForecast() { d.alwaysForecasts = true }

// SetLower replaces [Config.Lower].
func (d *Decider) SetLower(lower Lowerer) { d.config.Lower = lower }
