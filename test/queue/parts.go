package main

import (
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A part is a test or subtest that runs as a job of its own.
type part struct {
	test   string
	cores  int  // the least that it asks for
	onDisk bool // whether it asks to be run on a real disk as well
}

// statement matches what tests say of themselves under listVariable.
var statement = regexp.MustCompile(`(?m): (\S+) (?:(starts a site)|needs (\d+) cores|(also runs on a disk))$`)

// divide splits tests into parts that together cover them all, given their output under listVariable. A test is split
// into its subtests if some of those start a site and the test itself does not.
func divide(tests []string, listing string) (parts []part) {
	var sites []string
	cores, onDisk := map[string]int{}, map[string]bool{}
	for _, match := range statement.FindAllStringSubmatch(listing, -1) {
		switch test := match[1]; {
		case match[2] != "":
			sites = append(sites, test)
		case match[4] != "":
			onDisk[test] = true
		default:
			cores[test], _ = strconv.Atoi(match[3]) // it is all digits
		}
	}
	all := slices.Sorted(maps.Keys(verdicts(listing)))
	var visit func(test string, parent part)
	visit = func(test string, parent part) {
		p := part{test, max(parent.cores, cores[test]), parent.onDisk || onDisk[test]}
		if slices.Contains(sites, test) || len(subtests(test, sites)) == 0 {
			parts = append(parts, p)
			return
		}
		for _, child := range subtests(test, all) {
			visit(child, p)
		}
	}
	for _, test := range tests {
		visit(test, part{})
	}
	return parts
}

// subtests returns the names that lie below a test with no other of the names in between. Counting slashes would not
// do, since a subtest's own name may contain one.
func subtests(test string, names []string) []string {
	below := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !strings.HasPrefix(name, test+"/") })
	return slices.DeleteFunc(slices.Clone(below), func(name string) bool {
		return slices.ContainsFunc(below, func(other string) bool { return strings.HasPrefix(name, other+"/") })
	})
}

// exactly returns the pattern for -test.run that selects one test or subtest.
func exactly(test string) string {
	return "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
}
