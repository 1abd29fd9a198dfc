// Package signalsums ties a run to the signal files that it plays. Such a file can be replaced under its name, so the
// run's record of its scenario has the checksums that the files had at its start.
//
// Control uses it too, so it reads no other part of a scenario.
package signalsums

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os"

	"go.yaml.in/yaml/v4"
)

// These are the keys of a scenario's text.
const filesKey, sumsKey = "signal", "signal_sha256"

// ErrOther means that a signal file is missing, or is not the one that a checksum stands for.
var ErrOther = errors.New("the signal files are not those of the scenario's " + sumsKey)

// Pin returns the checksums of some files. It fails if others are given.
func Pin(paths, given []string) (sums []string, _ error) {
	if len(given) > 0 {
		return given, Check(paths, given)
	}
	for _, path := range paths {
		sum, err := sumOf(path)
		if err != nil {
			return nil, fmt.Errorf("signal: %w", err)
		}
		sums = append(sums, sum)
	}
	return sums, nil
}

// Check fails with ErrOther unless the files have the checksums, if there are any.
func Check(paths, sums []string) error {
	if len(sums) > 0 && len(sums) != len(paths) {
		return fmt.Errorf("%w: there are %d, and should be %d", ErrOther, len(paths), len(sums))
	}
	for i, want := range sums {
		if sum, err := sumOf(paths[i]); err != nil {
			return fmt.Errorf("%w: %w", ErrOther, err)
		} else if sum != want {
			return fmt.Errorf("%w: %s has the SHA-256 %s, and should have %s", ErrOther, paths[i], sum, want)
		}
	}
	return nil
}

func sumOf(path string) (string, error) {
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	hash := sha256.New()
	_, err = io.Copy(hash, file)
	return hex.EncodeToString(hash.Sum(nil)), errors.Join(err, file.Close())
}

// AddTo returns the text that a run records of a scenario, with the checksums of its signal files.
func AddTo(text string) (string, error) {
	given := In(text)
	sums, err := Pin(listIn(text, filesKey), given)
	if err != nil || len(sums) == len(given) {
		return text, err
	}
	added, err := yaml.Marshal(map[string][]string{sumsKey: sums})
	return text + string(added), err
}

// Needed reports whether a scenario has signal files.
func Needed(text string) bool { return len(listIn(text, filesKey)) > 0 }

// In returns the checksums in a run's record of its scenario. There are none before site version 4.
func In(text string) []string { return listIn(text, sumsKey) }

// listIn reads one list of such a record, which may be empty or of a later program.
func listIn(text, key string) (list []string) {
	var keys map[string]yaml.Node
	if yaml.Unmarshal([]byte(text), &keys) == nil {
		for _, item := range keys[key].Content {
			list = append(list, item.Value)
		}
	}
	return list
}
