package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
)

// webFile holds the control room's certificate. It is separate from the nodes' certificate, because Apple's systems
// refuse a server certificate that lasts over 825 days, and its expiry must stop nothing but browsers.
const (
	webFile = "web.pem"
	webLife = 820 * 24 * time.Hour
)

// constrain lets an authority vouch for the names in these certificates and no
// others, so that a browser which trusts it trusts it for no other site.
func constrain(root *x509.Certificate, servers ...*x509.Certificate) {
	root.PermittedDNSDomainsCritical = true
	root.PermittedDNSDomains, root.PermittedIPRanges, root.ExcludedIPRanges = nil, nil, nil
	for _, c := range servers {
		root.PermittedDNSDomains = append(root.PermittedDNSDomains, c.DNSNames...)
		for _, ip := range c.IPAddresses {
			if v4 := ip.To4(); v4 != nil {
				ip = v4
			}
			root.PermittedIPRanges = append(root.PermittedIPRanges, &net.IPNet{IP: ip, Mask: net.CIDRMask(8*len(ip), 8*len(ip))})
		}
	}
	slices.Sort(root.PermittedDNSDomains)
	root.PermittedDNSDomains = slices.Compact(root.PermittedDNSDomains)
	if len(root.PermittedIPRanges) == 0 { // which would permit all
		for _, bytes := range []int{net.IPv4len, net.IPv6len} {
			root.ExcludedIPRanges = append(root.ExcludedIPRanges, &net.IPNet{IP: make(net.IP, bytes), Mask: make(net.IPMask, bytes)})
		}
	}
}

// Renew makes a new certificate for the control room on these hosts, and limits
// the authority to them and to the nodes' names. The authority keeps its key, so
// every certificate that it has issued, and every copy of it, stays good.
func Renew(dir string, webHosts ...string) error {
	authority, _, err := loadAuthority(dir)
	if err != nil {
		return err
	}
	nodes, err := loadPair(filepath.Join(dir, Node.file()))
	if err != nil {
		return err
	}
	web := template(Identity{Name: "Kestrel control room"}, webLife)
	web.ExtKeyUsage = nil
	allowServing(web, webHosts)
	certificate, key, err := sign(web, &authority)
	if err != nil {
		return err
	}
	root := *authority.Leaf
	root.SerialNumber = nil // a browser refuses two certificates with one
	constrain(&root, nodes.Leaf, web)
	rootPEM, err := certify(&root, authority.Leaf.PublicKey, &authority)
	if err != nil {
		return err
	}
	return errors.Join(replace(dir, authorityFile, rootPEM, 0o777), replace(dir, webFile, append(certificate, key...), 0o770))
}

// replace writes a file that the nodes read, whoever runs the command. It keeps its owner and the allowed part of its
// mode, and a new one gets those of the nodes' certificate.
func replace(dir, name string, data []byte, allowed fs.FileMode) error {
	old, err := os.Stat(filepath.Join(dir, name))
	if errors.Is(err, fs.ErrNotExist) {
		old, err = os.Stat(filepath.Join(dir, Node.file()))
	}
	if err != nil {
		return err
	}
	f, err := renameio.NewPendingFile(filepath.Join(dir, name), renameio.WithTempDir(dir), renameio.WithPermissions(0o600))
	if err != nil {
		return err
	}
	defer func() { _ = f.Cleanup() }() // it is left only after another error
	owner := old.Sys().(*syscall.Stat_t)
	if f.Chown(int(owner.Uid), int(owner.Gid)) != nil { // only root gives a file away
		_ = f.Chown(-1, int(owner.Gid)) // and only a member to a group
	}
	_, err = f.Write(data)
	if err = errors.Join(err, f.Chmod(old.Mode().Perm()&allowed)); err != nil {
		return err
	}
	return f.CloseAtomicallyReplace()
}

// WebTLS is ServerTLS for the control room. It reads that certificate at each
// handshake, so a renewal needs no restart. A client that asks for ServerName, or
// any on a machine that lacks the file, gets the nodes' certificate.
func (s *Set) WebTLS() *tls.Config {
	config := s.ServerTLS()
	config.Certificates = nil
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		web, err := loadPair(filepath.Join(s.dir, webFile))
		if hello.ServerName == ServerName || errors.Is(err, fs.ErrNotExist) {
			return &s.certificate, nil
		}
		return &web, err
	}
	return config
}

func loadPair(path string) (tls.Certificate, error) {
	pair, err := readSecret(path)
	if err != nil {
		return tls.Certificate{}, err
	}
	certificate, err := tls.X509KeyPair(pair, pair)
	if err != nil {
		return certificate, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}

func loadAuthority(dir string) (authority tls.Certificate, rootPEM []byte, err error) {
	if rootPEM, err = os.ReadFile(filepath.Join(dir, authorityFile)); err != nil {
		return authority, nil, err
	}
	rootKey, err := readSecret(filepath.Join(dir, authorityKeyFile))
	if err != nil {
		return authority, nil, fmt.Errorf("issuing needs the authority's key: %w", err)
	}
	authority, err = tls.X509KeyPair(rootPEM, rootKey)
	return authority, rootPEM, err
}
