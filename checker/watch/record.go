package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"valmont.example/kestrel-checker/record"
)

// A poll is one command and its output, which may be partial if it failed. A record is a gzip file with one on each line.
type poll struct {
	Command     string // site, run, blocks, decisions or events
	At          time.Time
	First, Last int // the blocks asked for
	Failed      bool
	Stderr      string `json:",omitempty"`
	// Final marks the last reading of the whole run, made after the drain and any repair.
	Final bool

	Nodes     []record.Node  `json:",omitempty"`
	Runs      []run          `json:",omitempty"`
	Blocks    []record.Block `json:",omitempty"`
	Decisions []decision     `json:",omitempty"`
	Events    []event        `json:",omitempty"`
}

// A run is a line of `kestrel run list`.
type run struct {
	Run     int
	IDs     struct{ First, End uint64 }
	Blocks  int
	Drained bool
}

// A decision is a line of `kestrel decisions --all`.
type decision struct {
	record.Decision
	StageOneLines []string `json:"stage1_lines,omitempty"`
	Lines         []string `json:"lines,omitempty"`
}

func (d decision) kind() string { return d.Decision.Decision }

// An event is a line of `kestrel events`.
type event struct {
	record.Event
	Block int `json:"block"`
}

// appendPoll writes a gzip member of its own, so that the record can be judged or continued after any poll.
func appendPoll(w io.Writer, p poll) error {
	packer, err := gzip.NewWriterLevel(w, gzip.BestSpeed)
	if err != nil {
		return err
	}
	return errors.Join(json.NewEncoder(packer).Encode(p), packer.Close())
}

// readRecord calls see with each poll, in order of time.
func readRecord(path string, see func(poll)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	unpacker, err := gzip.NewReader(file)
	if err == nil {
		for lines := json.NewDecoder(unpacker); err == nil; {
			var p poll
			if err = lines.Decode(&p); err == nil {
				see(p)
			}
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return fmt.Errorf("%s: %w", path, err)
}
