package drive

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"valmont.example/kestrel-checker/record"
)

// CanCut returns the reason why this user cannot cut links, or nil.
func CanCut() error { return execute("nft", "list", "tables") }

// cut drops what the nodes send to the rest of the site and, unless oneWay, what they are sent. Feeders and
// commands still reach them. It needs nft and root.
func cut(name string, nodes, all []record.Node, oneWay bool) (heal func() error, err error) {
	inside, outside := []string{}, map[string]bool{}
	for _, n := range all {
		outside[n.Host] = true
	}
	for _, n := range nodes {
		inside = append(inside, n.Host)
		delete(outside, n.Host)
	}
	a, b := strings.Join(inside, ","), strings.Join(slices.Collect(maps.Keys(outside)), ",")
	rules := fmt.Sprintf("ip saddr {%s} ip daddr {%s} drop;", a, b)
	if !oneWay {
		rules += fmt.Sprintf("ip saddr {%s} ip daddr {%s} drop;", b, a)
	}
	table := "table ip " + name
	err = execute("nft", table+" { chain cut { type filter hook input priority 0; "+rules+" }; }")
	return func() error { return execute("nft", "delete "+table) }, err
}
