// Package firewall cuts nodes off by dropping the packets to and from their own
// loopback addresses. Its rules live in an nftables table of their own, which
// exists only while a cut is in force.
package firewall

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"sync"
)

// Firewall is one table of rules. It is safe for concurrent use.
type Firewall struct {
	table string
	mu    sync.Mutex
	cuts  map[netip.Addr]int // in force, by address
}

// New returns a firewall that keeps its rules in the named table.
func New(table string) *Firewall {
	return &Firewall{table: table, cuts: map[netip.Addr]int{}}
}

// Address returns host as an address that may be cut. Anything outside 127/8,
// and the 127.0.0.0/24 that the machine's own services use, would take other
// programs' traffic with it.
func Address(host string) (netip.Addr, error) {
	addr, err := netip.ParseAddr(host)
	if err != nil || !addr.Is4() || !addr.IsLoopback() || netip.MustParsePrefix("127.0.0.0/24").Contains(addr) {
		return addr, fmt.Errorf("%s is not a loopback address of a node's own, such as 127.1.0.5", host)
	}
	return addr, nil
}

// Check reports why this user cannot cut, and changes nothing.
func (f *Firewall) Check() error {
	err := nft(f.rules([]netip.Addr{netip.MustParseAddr("127.1.0.1")}), "--check")
	if err != nil && !errors.Is(err, exec.ErrNotFound) {
		return fmt.Errorf("it needs root, or CAP_NET_ADMIN in this network namespace (%w)", err)
	}
	return err
}

// Cut drops the packets of all the hosts at once, until undo.
func (f *Firewall) Cut(hosts []string) (undo func() error, err error) {
	addrs := make([]netip.Addr, len(hosts))
	for i, host := range hosts {
		if addrs[i], err = Address(host); err != nil {
			return nil, err
		}
	}
	undo = func() error { return f.change(addrs, -1) }
	if err := f.change(addrs, +1); err != nil {
		_ = undo() // only the counts changed
		return nil, err
	}
	return undo, nil
}

func (f *Firewall) change(addrs []netip.Addr, by int) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, addr := range addrs {
		if f.cuts[addr] += by; f.cuts[addr] == 0 {
			delete(f.cuts, addr)
		}
	}
	return nft(f.rules(slices.SortedFunc(maps.Keys(f.cuts), netip.Addr.Compare)))
}

// Remove deletes the table, if it exists.
func (f *Firewall) Remove() error { return nft(f.rules(nil)) }

// rules replaces the table in one transaction. Dropping on input keeps the loss
// silent: on output, the sender would get an error. A node still reaches itself.
func (f *Firewall) rules(addrs []netip.Addr) string {
	var b strings.Builder
	fmt.Fprintf(&b, "add table ip %s\ndelete table ip %[1]s\n", f.table)
	if len(addrs) == 0 {
		return b.String()
	}
	fmt.Fprintf(&b, "table ip %s {\nchain input {\ntype filter hook input priority 0; policy accept;\n", f.table)
	for _, addr := range addrs {
		fmt.Fprintf(&b, "ip saddr %s ip daddr != %[1]s drop\nip daddr %[1]s ip saddr != %[1]s drop\n", addr)
	}
	return b.String() + "}\n}\n"
}

func nft(script string, flags ...string) error {
	cmd := exec.Command("nft", append(flags, "--file", "-")...)
	cmd.Stdin = strings.NewReader(script)
	output, err := cmd.CombinedOutput()
	if errors.Is(err, exec.ErrNotFound) {
		return fmt.Errorf("it needs the nft program, from the nftables package (%w)", exec.ErrNotFound)
	} else if err != nil {
		first, _, _ := strings.Cut(string(output), "\n")
		return fmt.Errorf("nft: %w: %s", err, first)
	}
	return nil
}
