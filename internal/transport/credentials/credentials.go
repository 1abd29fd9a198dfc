// Package credentials makes and loads what proves that a process or a person
// belongs to a cluster: certificates from the cluster's own authority for TLS,
// and shared keys for data links and board feeds.
package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Role says what the holder of a certificate may do.
type Role string

// Nodes run the cluster, operators change runs and menus, readers only look.
// A calibrator, which is a calibration job, may look and may store payloads.
const (
	Node       Role = "node"
	Operator   Role = "operator"
	Reader     Role = "reader"
	Calibrator Role = "calibrator"
)

// ServerName is the name in the nodes' certificate that clients check. It is the
// same for every node, so that a new machine needs no new certificate.
const ServerName = "node.kestrel"

// KeyBytes is the length of the data and board keys.
const KeyBytes = 32

const (
	authorityFile    = "authority.pem"
	authorityKeyFile = "authority.key"
	dataKeyFile      = "data.key"
	boardKeyFile     = "board.key"
)

func (r Role) file() string { return string(r) + ".pem" }

// Identity is who holds a certificate.
type Identity struct {
	Name string
	Role Role
}

// CanOperate reports whether the holder may change runs, menus and membership.
func (id Identity) CanOperate() bool { return id.Role == Operator || id.Role == Node }

// CanCalibrate reports whether the holder may store payloads.
func (id Identity) CanCalibrate() bool { return id.Role == Calibrator || id.CanOperate() }

// Set is one holder's credentials.
type Set struct {
	Identity
	// DataKey admits nodes to each other's data links, and BoardKey admits feeders
	// to readouts. They differ so that a feeder cannot pose as a node. Both are nil
	// for operators and readers.
	DataKey, BoardKey []byte

	dir          string
	certificate  tls.Certificate
	authority    *x509.CertPool
	watched      sync.Map // of sighting, by name
	revoked      atomic.Pointer[[]string]
	trustedUntil atomic.Pointer[time.Time] // nil if the list needs no confirming
}

// Load reads the credentials of a role from dir. It refuses secrets that every
// user of the machine can read.
func Load(dir string, role Role) (*Set, error) {
	s, err := load(dir, role)
	if err != nil {
		return nil, fmt.Errorf("%s credentials: %w", role, err)
	}
	return s, nil
}

// LoadUser reads the credentials in dir that allow the most: an operator's, a calibrator's, or else a reader's.
func LoadUser(dir string) (*Set, error) {
	for _, role := range []Role{Operator, Calibrator} {
		if s, err := Load(dir, role); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return s, err
		}
	}
	return Load(dir, Reader)
}

func load(dir string, role Role) (*Set, error) {
	s := &Set{dir: dir, authority: x509.NewCertPool()}
	authority, err := os.ReadFile(filepath.Join(dir, authorityFile))
	if err != nil {
		return nil, err
	}
	if !s.authority.AppendCertsFromPEM(authority) {
		return nil, fmt.Errorf("%s holds no certificate", filepath.Join(dir, authorityFile))
	}
	path := filepath.Join(dir, role.file())
	if s.certificate, err = loadPair(path); err != nil {
		return nil, err
	}
	switch e := expiryOf(path, s.certificate.Leaf, time.Now()); {
	case time.Now().After(e.At):
		return nil, fmt.Errorf("%s expired on %s: have new credentials issued", path, e.At.Format(time.DateOnly))
	case e.Due:
		slog.Warn("these credentials end soon: have new ones issued", "file", path, "on", e.At.Format(time.DateOnly))
	}
	s.Identity = identityOf(s.certificate.Leaf)
	if role != Node {
		return s, nil
	}
	if s.DataKey, err = ReadKey(filepath.Join(dir, dataKeyFile)); err != nil {
		return nil, err
	}
	s.BoardKey, err = ReadKey(filepath.Join(dir, boardKeyFile))
	return s, err
}

// ReadKey reads a shared key, which is stored as one line of hexadecimal.
func ReadKey(path string) ([]byte, error) {
	text, err := readSecret(path)
	if err != nil {
		return nil, err
	}
	key, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(key) != KeyBytes {
		return nil, fmt.Errorf("%s does not hold %d hexadecimal digits", path, 2*KeyBytes)
	}
	return key, nil
}

func readSecret(path string) ([]byte, error) {
	if err := checkSecret(path); err != nil {
		return nil, err
	}
	return os.ReadFile(path)
}

func checkSecret(path string) error {
	info, err := os.Stat(path)
	if err == nil && info.Mode().Perm()&0o006 != 0 {
		return fmt.Errorf("%s is open to every user of this machine: run chmod 600 on it", path)
	}
	return err
}

// CheckSecrets names each secret in dir that every user of the machine can read, whoever needs it.
func CheckSecrets(dir string) (open error) {
	for _, name := range []string{authorityKeyFile, dataKeyFile, boardKeyFile, webFile, Node.file(), Operator.file(), Calibrator.file(), Reader.file()} {
		if err := checkSecret(filepath.Join(dir, name)); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			open = errors.Join(open, err)
		}
	}
	return open
}

// Files names the holder's certificate with its key, and the authority's
// certificate, for libraries that read their own.
func (s *Set) Files() (pair, authority string) {
	return filepath.Join(s.dir, s.Role.file()), filepath.Join(s.dir, authorityFile)
}

// ServerTLS admits any holder of the cluster's credentials; Peer tells which.
func (s *Set) ServerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{s.certificate},
		ClientAuth:   tls.RequireAndVerifyClientCert,
		ClientCAs:    s.authority,
	}
}

// ClientTLS accepts only the cluster's nodes as servers.
func (s *Set) ClientTLS() *tls.Config {
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{s.certificate},
		RootCAs:      s.authority,
		ServerName:   ServerName,
	}
}

// Peer returns who is at the other end of a connection. It is the zero Identity,
// which may do nothing, unless the peer's certificate was verified. A user's must also still be valid,
// since a connection can stay open for ever.
func Peer(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	leaf := state.VerifiedChains[0][0]
	if peer := identityOf(leaf); peer.Role == Node || !time.Now().After(leaf.NotAfter) {
		return peer
	}
	return Identity{}
}

func identityOf(c *x509.Certificate) Identity {
	if len(c.Subject.OrganizationalUnit) != 1 {
		return Identity{}
	}
	return Identity{Name: c.Subject.CommonName, Role: Role(c.Subject.OrganizationalUnit[0])}
}
