// Package scenario reads the files that say what a fleet is and does. lab/fleet.md describes each
// key. Nothing here knows any schema: a workload that nobody has seen needs a file, not code.
package scenario

import (
	"time"

	"github.com/shapeshift-sync/shapeshift/lab/link"
)

// A Scenario is one run. Times are from the start of its timed phase.
type Scenario struct {
	Name    string  `yaml:"-"`
	Scale   float64 `yaml:"-"`       // that has been applied
	Extends string  `yaml:"extends"` // a file that this one changes
	Seed    uint64  `yaml:"seed"`
	Nodes   int     `yaml:"nodes"` // of the cluster to start, if none is given
	// Migrations are files and directories to publish first.
	Migrations []string `yaml:"migrations"`
	// Rules is a file of rules to publish after them. They must allow every edit.
	Rules string `yaml:"rules"`

	Fleet  Fleet   `yaml:"fleet"`
	Data   Data    `yaml:"data"`
	Edits  Edits   `yaml:"edits"`
	Photos Photos  `yaml:"photos"`
	Live   Live    `yaml:"live"`
	Waves  []Wave  `yaml:"waves"`
	Events []Event `yaml:"events"`
	Checks Checks  `yaml:"checks"`

	Targets []Target `yaml:"targets"`

	// Warmup comes before the timed phase. Live edits run, and the devices of the waves miss them.
	Warmup time.Duration `yaml:"warmup"`
	// Duration is the least that the timed phase lasts. It goes on until the waves have synced.
	Duration time.Duration `yaml:"duration"`
	// Timeout is how long after Duration a device that has not synced is given up on.
	Timeout time.Duration `yaml:"timeout"`
	// Settle is a wait after folding, for the compactions that it sets off. The wait after loading
	// is left out of the servers' CPU, and the wait after the timed phase is counted in.
	Settle time.Duration `yaml:"settle"`
}

// Fleet is the devices, and what they share.
type Fleet struct {
	Devices    int     `yaml:"devices"`
	Depots     int     `yaml:"depots"`      // each is a group
	CrewSize   float64 `yaml:"crew_size"`   // the mean number of devices that share a space
	CrewSpread float64 `yaml:"crew_spread"` // sigma of the log-normal sizes; 0 for equal crews
	// CrewSizes, if set, replaces CrewSize by a choice of sizes, such as a few of 150 among many of 10.
	CrewSizes Weights[int] `yaml:"crew_sizes"`
	// Versions are those of the apps. The default is all that are neither retired nor withdrawn.
	Versions Weights[uint32] `yaml:"versions"`
	// Roamers is the share of devices that make RoamingVisits of their visits in another group.
	Roamers       float64 `yaml:"roamers"`
	RoamingVisits float64 `yaml:"roaming_visits"`
	// Nearby is the share of those whose other crew is in their own group.
	Nearby float64 `yaml:"nearby"`
	// Away is what goes offline as a whole: "devices", "crews" or "depots".
	Away      string        `yaml:"away"`
	Move      bool          `yaml:"move"`     // offer to move to a node that holds the crew's space
	Remember  bool          `yaml:"remember"` // with Move, start with a note of that node, and keep it across launches
	TokenLife time.Duration `yaml:"token_life"`
	Link      link.Link     `yaml:"link"`
	// Links, if set, replaces Link by a mix.
	Links []LinkKind `yaml:"links"`
	// LiftLinks is how long after the scenario's Duration the links of a [Target] with a Transfer stop applying.
	// The default is once all devices have synced.
	LiftLinks time.Duration `yaml:"lift_links"`
	// LargeCrews take their devices before the ordinary crews of their depots do.
	LargeCrews []CrewKind `yaml:"large_crews"`
}

// A LinkKind is the link that a share of the devices have.
type LinkKind struct {
	Name      string  `yaml:"name"`
	Share     float64 `yaml:"share"` // a weight
	link.Link `yaml:",inline"`
}

// OrdinaryCrews is what a [Target] calls the crews that are of no [CrewKind].
const OrdinaryCrews = "ordinary"

// A CrewKind is some crews of an exact size. At any scale there is at least one.
type CrewKind struct {
	Name    string `yaml:"name"`
	Crews   int    `yaml:"crews"`
	Devices int    `yaml:"devices"` // of each
	Records int    `yaml:"records"`
	// Idle is the share of their live edits that other devices make instead. It keeps them to their true pace in a fleet that is sped up.
	Idle float64 `yaml:"idle"`
}

// A Target is the time to synced that some of the returning devices should keep to.
type Target struct {
	Name string `yaml:"name"`
	// These choose the devices, by name. One that is empty leaves nobody out.
	Waves []string `yaml:"waves"`
	Links []string `yaml:"links"`
	Crews []string `yaml:"crews"`
	// Beside chooses the other crews of the depots that have a crew of this kind.
	Beside string `yaml:"beside"`

	// A device's limit is P99, plus Transfer times the time that its link needs for its edits and records.
	P99      time.Duration `yaml:"p99"`
	Transfer float64       `yaml:"transfer"`
	Slowest  time.Duration `yaml:"slowest"` // 0 for no limit
}

// Data is the records that are loaded beforehand. Runs that agree on it share them.
type Data struct {
	Name         string `yaml:"name"`    // begins the name of each group
	Version      uint32 `yaml:"version"` // that writes them; the default is the first
	CrewRecords  int    `yaml:"crew_records"`
	DepotRecords int    `yaml:"depot_records"` // 0 for no depot space
	RecordBytes  int    `yaml:"record_bytes"`
	// CrewRecordsSpread and RecordBytesSpread are the sigmas of log-normal sizes; 0 for equal ones.
	CrewRecordsSpread float64 `yaml:"crew_records_spread"`
	RecordBytesSpread float64 `yaml:"record_bytes_spread"`
	// Collections shares out a space's records. The default is evenly, lists included.
	Collections Weights[string] `yaml:"collections"`
	// Filler is the text field that brings a record up to RecordBytes. The default is the first
	// of each collection that has no lens and no hint.
	Filler string `yaml:"filler"`
	// Hints are templates for the values of fields, by path.
	Hints map[string]string `yaml:"hints"`
}

// Edits is the mix of edits, live or offline. Shares are of all edits.
type Edits struct {
	Visit  int     `yaml:"visit"`   // the mean number of edits in a visit
	Zipf   float64 `yaml:"zipf"`    // the exponent of record choice; 0 is uniform
	InTurn bool    `yaml:"in_turn"` // update each record once before any twice
	Fields int     `yaml:"fields"`  // that one update sets, at most
	Depot  float64 `yaml:"depot"`
	Lensed float64 `yaml:"lensed"`
	Create float64 `yaml:"create"`
	Delete float64 `yaml:"delete"`
	// Abroad is the share of a roamer's edits that go to its other crew's space, in the midst of a visit.
	Abroad float64 `yaml:"abroad"`
	// Reassigned is the share of a backlog's edits to its crew's space whose jobs have moved to other spaces.
	Reassigned float64 `yaml:"reassigned"`
	// Items change, add, remove or reorder one item of an array. If there are none, updates replace whole arrays.
	Items float64 `yaml:"items"`
	// Corrections are the updates of a text that change one word of it. The others replace it.
	Corrections float64 `yaml:"corrections"`
	// Invalid edits set a field to a value of the wrong type, and must be rejected.
	Invalid float64 `yaml:"invalid"`
	// Daily is how many edits a device that stays connected makes in each day of a wave's absence.
	Daily float64 `yaml:"daily"`
}

// Photos is the files that edits attach, live or offline.
type Photos struct {
	Every  int     `yaml:"every"`  // one edit in so many attaches a photo; 0 for none
	Bytes  int     `yaml:"bytes"`  // the mean size
	Spread float64 `yaml:"spread"` // sigma of the log-normal sizes; 0 for equal ones
}

// Live is the traffic of the devices that stay connected.
type Live struct {
	Rate  float64       `yaml:"rate"`  // edits a second
	Pause time.Duration `yaml:"pause"` // the mean time between the edits of one visit
}

// A Wave is devices that have been offline, and return with backlogs.
type Wave struct {
	Name    string  `yaml:"name"` // in the report
	Devices int     `yaml:"devices"`
	Edits   int     `yaml:"edits"`  // the mean size of a backlog
	Spread  float64 `yaml:"spread"` // sigma of the log-normal sizes; 0 for equal backlogs
	// Versions wrote the backlogs. The default is the fleet's.
	Versions Weights[uint32] `yaml:"versions"`
	Upgrade  uint32          `yaml:"upgrade"` // the version that the apps return with, if another
	At       time.Duration   `yaml:"at"`
	Over     time.Duration   `yaml:"over"`
	// Curve weighs equal parts of Over. The default is flat.
	Curve []float64  `yaml:"curve"`
	Link  *link.Link `yaml:"link"` // the default is the fleet's

	// Absence is how long the devices were away before the warm-up. They miss the edits that their
	// colleagues made in that time, which the run makes first, as fast as the cluster takes them.
	Absence time.Duration `yaml:"absence"`
	// Empty is the share of devices that return with no records, and so download each space whole.
	Empty float64 `yaml:"empty"`
	// Killed is the share of apps that are killed while they sync, and launched again a second later.
	Killed float64 `yaml:"killed"`
	// Upgrading is a further share that are killed, and launched again as the newest version.
	Upgrading float64 `yaml:"upgrading"`
	// KeepEditing has each device, once it has returned, make live edits as often as one that stayed.
	KeepEditing bool `yaml:"keep_editing"`
}

// An Event changes the catalog. It has one of Publish, Rollback and Retire, or Amend alone.
type Event struct {
	At       time.Duration `yaml:"at"` // negative in the warm-up
	Publish  string        `yaml:"publish"`
	Amend    string        `yaml:"amend"`
	Rollback uint32        `yaml:"rollback"`
	Retire   uint32        `yaml:"retire"`
}

// Checks says how much gets the checks that are too dear for everything.
type Checks struct {
	Applied  float64 `yaml:"applied"`  // the least share of edits that must be applied
	Replicas float64 `yaml:"replicas"` // the share of devices that keep a full replica
	// HistoryRecords bounds the spaces whose whole history each worker records, by their records.
	HistoryRecords int `yaml:"history_records"`
	// Riders is how many clients of the TypeScript SDK each worker runs, from the package at SDK.
	Riders int    `yaml:"riders"`
	SDK    string `yaml:"sdk"`
}

func defaults() *Scenario {
	return &Scenario{
		Seed:    1,
		Nodes:   1,
		Fleet:   Fleet{Depots: 1, CrewSize: 10, Away: "devices", Remember: true, TokenLife: time.Hour},
		Data:    Data{Name: "fleet", CrewRecords: 500},
		Edits:   Edits{Visit: 20, Zipf: 1, Fields: 1, Lensed: 1.0 / 3, Corrections: 0.5, Daily: 150},
		Photos:  Photos{Bytes: 200_000, Spread: 0.5},
		Live:    Live{Pause: 2 * time.Second},
		Checks:  Checks{Applied: 0.95, Replicas: 0.01, HistoryRecords: 25_000},
		Timeout: 5 * time.Minute,
	}
}
