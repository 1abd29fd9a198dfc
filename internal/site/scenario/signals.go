package scenario

// A signal file can be replaced under its name. So a run's scenario has the checksums that the files had at its start, and
// whatever makes that run's events uses no other files.

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"

	"go.yaml.in/yaml/v4"
)

const sumsKey = "signal_sha256"

// ErrOtherSignal means that a signal file is missing, or is not the one that a scenario's checksum stands for.
var ErrOtherSignal = errors.New("the signal files are not those of the scenario's signal_sha256")

// Pinned returns the scenario with the checksums of its signal files. It fails if it has others already.
func (s Scenario) Pinned() (Scenario, error) {
	if len(s.SignalSums) > 0 {
		return s, s.CheckSignals()
	}
	for _, path := range s.Signal {
		sum, err := sumOf(path)
		if err != nil {
			return s, fmt.Errorf("signal: %w", err)
		}
		s.SignalSums = append(s.SignalSums, sum)
	}
	return s, nil
}

// CheckSignals fails with ErrOtherSignal unless the signal files have the scenario's checksums, if it has any.
func (s Scenario) CheckSignals() error {
	if len(s.SignalSums) > 0 && len(s.SignalSums) != len(s.Signal) {
		return fmt.Errorf("%w: there are %d, and should be %d", ErrOtherSignal, len(s.Signal), len(s.SignalSums))
	}
	for i, want := range s.SignalSums {
		if sum, err := sumOf(s.Signal[i]); err != nil {
			return fmt.Errorf("%w: %w", ErrOtherSignal, err)
		} else if sum != want {
			return fmt.Errorf("%w: %s has the SHA-256 %s, and should have %s", ErrOtherSignal, s.Signal[i], sum, want)
		}
	}
	return nil
}

func sumOf(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), err
}

// PinText is Pinned for a scenario's [Scenario.Text].
func PinText(text string) (string, error) {
	given := Scenario{Signal: listIn(text, "signal"), SignalSums: SignalSumsIn(text)}
	pinned, err := given.Pinned()
	if err != nil || len(pinned.SignalSums) == len(given.SignalSums) {
		return text, err
	}
	added, err := yaml.Marshal(map[string][]string{sumsKey: pinned.SignalSums})
	return text + string(added), err
}

// SignalSumsIn returns the checksums in a run's record of its scenario. There are none before site version 4.
func SignalSumsIn(text string) []string { return listIn(text, sumsKey) }

// listIn reads one list of a scenario's [Scenario.Text], which may be empty or of a later program.
func listIn(text, key string) (list []string) {
	var keys map[string]yaml.Node
	if yaml.Unmarshal([]byte(text), &keys) == nil {
		for _, item := range keys[key].Content {
			list = append(list, item.Value)
		}
	}
	return list
}
