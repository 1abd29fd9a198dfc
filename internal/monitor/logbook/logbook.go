// Package logbook remembers what the control room has shown: twelve hours of
// trends, the last two thousand alarms, and whatever else the monitor must not forget. Its records
// are committed beside the ledger's, so a new leader goes on with them, and they
// never outgrow a fixed set of keys. It does no I/O and reads no clock.
//
// Each record is JSON:
//
//	~logbook/head       the format's version and the alarms that have not ended
//	~logbook/trend/N    a page of 30 points, one for each 10 s; N goes round 145 pages
//	~logbook/alarms/N   a page of 16 alarms that have ended; N goes round 129 pages
//	~logbook/NAME       a record that Keep has stored
//
// Format version 1 had no records from Keep. Its head had a provisional count of losses, which is ignored in favour of
// the ledger's.
package logbook

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"valmont.example/kestrel/internal/proto/model"
)

const (
	// keyPrefix sorts after ledger.ColdPrefix, so the ledger does not load these records.
	keyPrefix     = "~logbook/"
	headKey       = keyPrefix + "head"
	formatVersion = 2
)

// ErrUnreadable means that a record is damaged, or of another format.
var ErrUnreadable = errors.New("the logbook is unreadable")

// Logbook is not safe for concurrent use.
type Logbook struct {
	head    head
	changed bool
	opened  time.Time
	kept    map[string][]byte // not yet stored

	points ring[model.TrendPoint]
	point  model.TrendPoint // being gathered
	ended  ring[model.AlarmRecord]
	early  []earlyCost
	away   model.AlarmRecord // control's last absence, if this leader has ended one
}

type head struct {
	Version int        `json:"version"`
	Points  int        `json:"points"` // Points and Ended count all the items ever added to the two rings
	Ended   int        `json:"ended"`
	Current []*episode `json:"current"`
}

// New returns an empty logbook.
func New(now time.Time) *Logbook {
	const pointsInPage = 30
	return &Logbook{
		head: head{Version: formatVersion}, opened: now, kept: map[string][]byte{},
		points: ring[model.TrendPoint]{name: "trend", pageSize: pointsInPage, pages: int(model.MaxPast/trendStep)/pointsInPage + 1},
		ended:  ring[model.AlarmRecord]{name: "alarms", pageSize: 16, pages: 129},
	}
}

// Open resumes from the records that earlier calls of Changes returned. get returns nil for a key with no record.
func Open(get func(key string) ([]byte, error), now time.Time) (*Logbook, error) {
	b := New(now)
	if err := read(get, headKey, &b.head); err != nil {
		return nil, err
	}
	if b.head.Version < 1 || b.head.Version > formatVersion {
		return nil, fmt.Errorf("%w: it has format version %d, and this program reads up to %d", ErrUnreadable, b.head.Version, formatVersion)
	}
	b.head.Version = formatVersion
	return b, errors.Join(b.points.load(b.head.Points, get), b.ended.load(b.head.Ended, get))
}

// Changes returns the records to store, all or none.
func (b *Logbook) Changes() (puts map[string][]byte) {
	puts, b.kept = b.kept, map[string][]byte{}
	if b.changed {
		b.changed, b.head.Points, b.head.Ended = false, b.points.next, b.ended.next
		puts[headKey] = encode(b.head)
		b.points.save(puts)
		b.ended.save(puts)
	}
	return puts
}

// Keep has the next Changes store a record of the monitor's own under a name.
func (b *Logbook) Keep(name string, record any) { b.kept[keyPrefix+name] = encode(record) }

// Recall reads what Keep has stored under a name, if anything.
func Recall(get func(key string) ([]byte, error), name string, into any) error {
	return read(get, keyPrefix+name, into)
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
