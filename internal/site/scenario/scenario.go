// Package scenario reads the YAML file that describes one fill: the detector,
// the beam, the cluster, the faults to inject and what must hold at the end.
package scenario

import (
	"time"

	"valmont.example/kestrel/internal/site/parts"
	"valmont.example/kestrel/internal/site/profile"
)

// Scenario describes one run. Start from Default or Parse: the zero value is
// not valid.
type Scenario struct {
	Name          string          `yaml:"name"`
	Seed          uint64          `yaml:"seed"`
	Rate          float64         `yaml:"rate"` // events a second
	Detector      Detector        `yaml:"detector,flow"`
	Busy          Busy            `yaml:"busy,flow"`
	Menu          Mix             `yaml:"menu,flow"`
	Cost          Cost            `yaml:"cost,flow"`
	Bad           Bad             `yaml:"bad,flow"`
	ReadoutBuffer time.Duration   `yaml:"readout_buffer"` // memory for this long at the peak rate
	Cluster       Cluster         `yaml:"cluster,flow"`
	BufferBytes   Bytes           `yaml:"buffer_bytes"` // each store's room for parked events
	SpillBytes    Bytes           `yaml:"spill_bytes"`  // each readout's room on disk
	Block         time.Duration   `yaml:"block"`        // beam time in a block
	Beam          []profile.Phase `yaml:"beam"`
	Steps         []Step          `yaml:"steps,omitempty"`
	Expect        Expect          `yaml:"expect,flow"`
	Signal        []string        `yaml:"signal,omitempty"`         // files of real collisions
	SignalSums    []string        `yaml:"signal_sha256,omitempty"`  // of those files; control adds them to a run's record
	IgnoreWeights bool            `yaml:"ignore_weights,omitempty"` // of those collisions
	PageSegments  int             `yaml:"page_segments,omitempty"`  // in a page of the backlog; 0 for the default
	Play          Play            `yaml:"play,omitempty"`
	AutoMask      *AutoMask       `yaml:"auto_mask,omitempty,flow"`
	Transfer      *Transfer       `yaml:"transfer,omitempty"`
	Keeping       `yaml:",inline"`
	Upkeep        `yaml:",inline"`
}

// Detector gives the number of boards and the mean size of an event.
type Detector struct {
	Boards     int               `yaml:"boards"`
	EventBytes int               `yaml:"event_bytes"`
	HotBoards  HotBoards         `yaml:"hot_boards"`
	Parts      parts.Definitions `yaml:"parts,omitempty"`
}

// HotBoards is the share of boards that send Factor times the others' bytes.
type HotBoards struct {
	Fraction float64 `yaml:"fraction"`
	Factor   float64 `yaml:"factor"`
}

// Busy is the share of events that cost Factor times the median, and come in
// trains of Burst.
type Busy struct {
	Fraction float64 `yaml:"fraction"`
	Factor   float64 `yaml:"factor"`
	Burst    int     `yaml:"burst"`
}

// Mix sets the generator so that the reference menu passes and saves about
// these shares of the input. None runs no menu; the shares keep their defaults.
type Mix struct {
	None        bool    `yaml:"-"`
	Stage1Pass  float64 `yaml:"stage1_pass"`
	Saved       float64 `yaml:"saved"`
	LowPriority float64 `yaml:"low_priority"` // of stage-one passes
	// Summaries adds a stream that keeps stage one's tables for every event that passes it.
	Summaries bool `yaml:"summaries,omitempty"`
	// Histograms is how many the menu has, half for each stage.
	Histograms int `yaml:"histograms,omitempty"`
}

// Cost is the median CPU time to which each stage is padded; zero adds nothing.
type Cost struct {
	Stage1 time.Duration `yaml:"stage1"`
	Stage2 time.Duration `yaml:"stage2"`
}

// Bad gives the shares of events that are spoiled on purpose.
type Bad struct {
	Corrupt   float64 `yaml:"corrupt"`   // a fragment is damaged
	Missing   float64 `yaml:"missing"`   // a fragment is absent
	Duplicate float64 `yaml:"duplicate"` // a fragment is repeated
	Poison    float64 `yaml:"poison"`    // an algorithm panics
	Fatal     float64 `yaml:"fatal"`     // the judging process dies or hangs
}

// Traps reports whether any event is made to break an algorithm.
func (b Bad) Traps() bool { return b.Poison > 0 || b.Fatal > 0 }

// Cluster counts the processes of a local fill. Node N of a role is in rack
// N mod Racks.
type Cluster struct {
	Readout int `yaml:"readout"`
	Farm    int `yaml:"farm"`
	Store   int `yaml:"store"`
	Control int `yaml:"control"`
	Racks   int `yaml:"racks"`
	// Disks, unless it is 0, is how many disks each store process serves. Each disk is a store.
	Disks int `yaml:"disks,omitempty"`
}

// MaxDisks is the most disks that one process serves. Their default ports then end below the readouts'.
const MaxDisks = 150

// Expect is what must hold at the end of a fill, beyond the promises.
type Expect struct {
	DeadTime     uint64        `yaml:"dead_time"`  // at most this many events
	Incomplete   uint64        `yaml:"incomplete"` // likewise, besides those of Bad
	MaxResidence time.Duration `yaml:"max_residence"`
	Shed         Policy        `yaml:"shed"`
	Spill        Policy        `yaml:"spill"`
	MaxDrain     time.Duration `yaml:"max_drain,omitempty"` // zero: no bound
	Masked       *uint64       `yaml:"masked,omitempty"`    // at most this many events; nil: no bound
}

// Policy says whether a fill may, or must, shed or spill.
type Policy string

// The policies. Required is for shedding only.
const (
	None     Policy = "none"
	Allowed  Policy = "allowed"
	Required Policy = "required"
)

// Default returns the scenario that an empty file describes.
func Default() Scenario {
	return Scenario{
		Name:          "example",
		Seed:          1,
		Rate:          10000,
		Detector:      Detector{Boards: 480, EventBytes: 120000, HotBoards: HotBoards{Fraction: 0.05, Factor: 6}},
		Busy:          Busy{Fraction: 0.005, Factor: 50, Burst: 1},
		Menu:          Mix{Stage1Pass: 0.0333, Saved: 0.0001, LowPriority: 0.5},
		ReadoutBuffer: 2 * time.Second,
		Cluster:       Cluster{Readout: 8, Farm: 12, Store: 6, Control: 3, Racks: 3},
		BufferBytes:   4 << 30,
		SpillBytes:    8 << 30,
		Block:         time.Second,
		Beam:          []profile.Phase{{For: 30 * time.Second, Rate: 1}},
		Expect:        Expect{MaxResidence: time.Second, Shed: None, Spill: None},
	}
}

// Length returns the time from the start of the first beam phase to the end
// of the last.
func (s Scenario) Length() time.Duration { return profile.Length(s.Beam) }

// PeakRate returns the beam's highest rate, in events a second.
func (s Scenario) PeakRate() float64 { return s.Rate * profile.Peak(s.Beam) }

// HotBoards reports for each board whether it is hot. Hot boards are spread
// evenly, so that equal ranges of boards carry about equal traffic.
func (s Scenario) HotBoards() []bool {
	boards, count := s.Detector.Boards, s.Detector.hotCount()
	hot := make([]bool, boards)
	for i := range count {
		hot[(2*i+1)*boards/(2*count)] = true
	}
	return hot
}

// BoardBytes returns the mean fragment size of each board, framing included.
// The sizes add up to the detector's EventBytes.
func (s Scenario) BoardBytes() []float64 {
	cold, hot := s.Detector.fragmentBytes()
	sizes := make([]float64, s.Detector.Boards)
	if len(s.Play.BoardBytes) == len(sizes) {
		for board, bytes := range s.Play.BoardBytes {
			sizes[board] = float64(bytes)
		}
		return sizes
	}
	for board, isHot := range s.HotBoards() {
		sizes[board] = cold
		if isHot {
			sizes[board] = hot
		}
	}
	return sizes
}

// The explicit float64 conversions here and in fragmentBytes forbid fused
// multiply-add, so that every processor generates the same events.
func (d Detector) hotCount() int {
	return int(float64(d.HotBoards.Fraction*float64(d.Boards)) + 0.5)
}

func (d Detector) fragmentBytes() (cold, hot float64) {
	count := d.hotCount()
	cold = float64(d.EventBytes) / (float64(d.Boards-count) + float64(float64(count)*d.HotBoards.Factor))
	switch hot = cold * d.HotBoards.Factor; count {
	case 0:
		return cold, cold
	case d.Boards:
		return hot, hot
	}
	return cold, hot
}
