package report

// A Timeline is all that one returning device met until it was synced.
type Timeline struct {
	Wave   string  `json:"wave"`
	Link   string  `json:"link,omitempty"`
	Crew   string  `json:"crew"`
	Space  string  `json:"space"`
	Edits  int     `json:"edits"`
	At     float64 `json:"at_s"` // its scheduled first attempt
	Millis float64 `json:"ms"`
	Late   float64 `json:"generator_late_ms"` // the part of that time which was the generator's own lateness
	Steps  []Step  `json:"steps"`
}

// A Step is one thing that happened, so many milliseconds after the device was due.
type Step struct {
	Millis float64  `json:"ms"`
	Kind   StepKind `json:"kind"`
	Detail string   `json:"detail,omitempty"`
}

// A StepKind says what happened.
type StepKind string

// The kinds of step.
const (
	Dialled   StepKind = "dial"
	SaidHello StepKind = "hello"
	Pushed    StepKind = "push"
	Answered  StepKind = "verdicts"
	PutOff    StepKind = "put off"
	CaughtUp  StepKind = "caught up"
	Lost      StepKind = "lost"
)

// Stages are what a device can be waiting for, in the order in which it usually does.
var Stages = []string{"the generator", "a socket", "verdicts", "its turn", "changes", "a back-off"}

// Waits returns the milliseconds that the device spent in each of the [Stages].
func (t *Timeline) Waits() []float64 {
	const generator, socket, verdicts, turn, changes, backOff = 0, 1, 2, 3, 4, 5
	waits, stage, last, unanswered := make([]float64, len(Stages)), generator, 0.0, 0
	for _, step := range t.Steps {
		waits[stage], last = waits[stage]+step.Millis-last, step.Millis
		switch step.Kind {
		case Dialled:
			if unanswered == 0 { // otherwise it is only testing its link
				stage = socket
			}
		case SaidHello:
			stage = changes
		case Pushed:
			stage, unanswered = verdicts, unanswered+1
		case PutOff:
			stage, unanswered = turn, 0
		case Answered:
			if unanswered = max(unanswered-1, 0); unanswered == 0 {
				stage = changes
			}
		case Lost:
			stage, unanswered = backOff, 0
		}
	}
	waits[stage] += max(t.Millis-last, 0)
	return waits
}
