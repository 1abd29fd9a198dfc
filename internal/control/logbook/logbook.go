// Package logbook remembers what the control room has shown: twelve hours of
// trends, the last two thousand alarms, and the newest run's losses. Its records
// are committed beside the ledger's, so a new leader goes on with them, and they
// never outgrow a fixed set of keys. It does no I/O and reads no clock.
//
// Each record is JSON:
//
//	~logbook/head       the format's version, the alarms that have not ended, and the losses
//	~logbook/trend/N    a page of 30 points, one for each 10 s; N goes round 145 pages
//	~logbook/alarms/N   a page of 16 alarms that have ended; N goes round 129 pages
package logbook

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/api"
)

const (
	// keyPrefix sorts among the ledger's cold records, which it does not load.
	keyPrefix     = "~logbook/"
	headKey       = keyPrefix + "head"
	formatVersion = 1
)

// ErrUnreadable means that a record is damaged, or of another format.
var ErrUnreadable = errors.New("the logbook is unreadable")

// Logbook is not safe for concurrent use.
type Logbook struct {
	head    head
	changed bool
	opened  time.Time

	points ring[api.TrendPoint]
	point  api.TrendPoint // being gathered
	ended  ring[api.AlarmRecord]
}

type head struct {
	Version int        `json:"version"`
	Points  int        `json:"points"` // ever added, as is Ended
	Ended   int        `json:"ended"`
	Current []*episode `json:"current"`
	Losses  Losses     `json:"losses"`
	Rose    time.Time  `json:"rose"` // when Losses last did
}

// Losses is the events that a run is known to have lost.
type Losses struct {
	Run        uint32 `json:"run"`
	DeadTime   uint64 `json:"dead_time"`
	Incomplete uint64 `json:"incomplete"`
}

// New returns an empty logbook.
func New(now time.Time) *Logbook {
	const pointsInPage = 30
	return &Logbook{
		head: head{Version: formatVersion}, opened: now,
		points: ring[api.TrendPoint]{name: "trend", pageSize: pointsInPage, pages: int(api.MaxPast/trendStep)/pointsInPage + 1},
		ended:  ring[api.AlarmRecord]{name: "alarms", pageSize: 16, pages: 129},
	}
}

// Open goes on from the records that earlier Changes left. get returns nil for a key with none.
func Open(get func(key string) ([]byte, error), now time.Time) (*Logbook, error) {
	b := New(now)
	if err := read(get, headKey, &b.head); err != nil {
		return nil, err
	}
	if b.head.Version != formatVersion {
		return nil, fmt.Errorf("%w: it has format version %d, and this program reads %d", ErrUnreadable, b.head.Version, formatVersion)
	}
	return b, errors.Join(b.points.load(b.head.Points, get), b.ended.load(b.head.Ended, get))
}

// Changed reports whether Changes has anything to return.
func (b *Logbook) Changed() bool { return b.changed }

// Changes returns the records to store, all or none.
func (b *Logbook) Changes() map[string][]byte {
	if !b.changed {
		return nil
	}
	b.changed, b.head.Points, b.head.Ended = false, b.points.next, b.ended.next
	puts := map[string][]byte{headKey: encode(b.head)}
	b.points.save(puts)
	b.ended.save(puts)
	return puts
}

// AtLeast returns the most that was ever counted for the run, and when that last
// rose. A count from the nodes falls when one restarts, and starts low under a new leader.
func (b *Logbook) AtLeast(counted Losses, now time.Time) (most Losses, rose time.Time) {
	before := b.head.Losses
	if before.Run == counted.Run {
		counted.DeadTime, counted.Incomplete = max(counted.DeadTime, before.DeadTime), max(counted.Incomplete, before.Incomplete)
	}
	if counted != before {
		b.head.Losses, b.head.Rose, b.changed = counted, now.UTC(), true
	}
	return counted, b.head.Rose
}

func encode(record any) []byte {
	text, err := json.Marshal(record)
	if err != nil {
		panic(err) // the records are plain data, and their numbers finite
	}
	return text
}

func read(get func(key string) ([]byte, error), key string, into any) error {
	text, err := get(key)
	if err != nil || text == nil {
		return err
	}
	if err := json.Unmarshal(text, into); err != nil {
		return fmt.Errorf("%w: %s: %w", ErrUnreadable, key, err)
	}
	return nil
}
