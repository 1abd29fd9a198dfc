package goworker

import (
	"errors"
	"fmt"
	"os"

	"go.yaml.in/yaml/v4"

	"valmont.example/kestrel/event"
	"valmont.example/kestrel/internal/selection/builtin"
	"valmont.example/kestrel/internal/selection/release"
	"valmont.example/kestrel/internal/selection/sample"
	"valmont.example/kestrel/trigger"
)

// describe writes the list of the registered algorithms, and a sample file of all their examples.
func describe(boards int, list, sampleFile *os.File) error {
	var (
		algorithms []release.Algorithm
		events     []event.Event
	)
	for _, spec := range trigger.All() {
		a := release.Describe(spec, boards)
		a.BuiltIn = builtin.Has(spec.Name, spec.Version)
		examples, err := Examples(spec)
		if err != nil {
			a.Sample.Fault = err.Error()
		}
		for _, e := range examples {
			a.Sample.Events, events = append(a.Sample.Events, len(events)), append(events, e)
		}
		algorithms = append(algorithms, a)
	}
	text, err := yaml.Dump(algorithms)
	if err != nil {
		return err
	}
	_, listErr := list.Write(text)
	_, sampleErr := sampleFile.Write(sample.Encode(events))
	return errors.Join(listErr, sampleErr, list.Close(), sampleFile.Close())
}

// Examples calls an algorithm's Examples, if it has that function.
func Examples(spec trigger.Spec) (events []event.Event, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("its Spec.Examples panicked: %v", cause)
		}
	}()
	if spec.Examples != nil {
		events = spec.Examples()
	}
	return events, nil
}
