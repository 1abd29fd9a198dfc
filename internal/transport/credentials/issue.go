package credentials

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"valmont.example/kestrel/internal/util/durable"
)

// clusterLife is long because an expiry under beam would stop every node at once.
const clusterLife = 20 * 365 * 24 * time.Hour

var userName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]*$`)

// Create makes a new cluster's credentials in dir: an authority, a certificate for
// each role and for the control room, and the two shared keys. webHosts are the names under which browsers
// will reach the control room. If dir already has credentials they are kept.
func Create(dir string, webHosts ...string) error {
	if _, err := os.Stat(filepath.Join(dir, authorityFile)); err == nil {
		return nil
	}
	root := template(Identity{Name: "Kestrel authority"}, clusterLife)
	root.IsCA, root.MaxPathLenZero, root.KeyUsage, root.ExtKeyUsage = true, true, x509.KeyUsageCertSign, nil
	rootPEM, rootKey, err := sign(root, nil)
	if err != nil {
		return err
	}
	authority, err := tls.X509KeyPair(rootPEM, rootKey)
	if err != nil {
		return err
	}
	files := map[string][]byte{authorityFile: rootPEM, authorityKeyFile: rootKey, dataKeyFile: newKey(), boardKeyFile: newKey()}
	for _, role := range []Role{Node, Operator, Reader} {
		c := template(Identity{Name: string(role), Role: role}, clusterLife)
		if role == Node {
			allowServing(c, webHosts)
		}
		certificate, key, err := sign(c, &authority)
		if err != nil {
			return err
		}
		files[role.file()] = append(certificate, key...)
	}
	if err := writeFolder(dir, files); err != nil {
		return err
	}
	return Renew(dir, webHosts...)
}

// Issue makes the folder out, with all that one named user needs
// and nothing more. dir must hold the authority's key.
func Issue(dir string, user Identity, life time.Duration, out string) error {
	if err := CheckUserName(user.Name); err != nil {
		return err
	}
	switch {
	case user.Role != Operator && user.Role != Calibrator && user.Role != Reader:
		return fmt.Errorf("role %q is not %s, %s or %s", user.Role, Operator, Calibrator, Reader)
	case life <= 0:
		return errors.New("credentials must be valid for some time")
	}
	authority, rootPEM, err := loadAuthority(dir)
	if err != nil {
		return err
	}
	c := template(user, life)
	// Without a DNS name, OpenSSL takes a common name with a dot for one, and holds it to the authority's constraints.
	c.DNSNames = []string{"user." + ServerName}
	certificate, key, err := sign(c, &authority)
	if err != nil {
		return err
	}
	return writeFolder(out, map[string][]byte{authorityFile: rootPEM, user.Role.file(): append(certificate, key...)})
}

func template(id Identity, life time.Duration) *x509.Certificate {
	subject := pkix.Name{CommonName: id.Name}
	if id.Role != "" {
		subject.OrganizationalUnit = []string{string(id.Role)}
	}
	return &x509.Certificate{
		Subject:               subject,
		NotBefore:             time.Now().Add(-backdating),
		NotAfter:              time.Now().Add(life),
		KeyUsage:              x509.KeyUsageDigitalSignature,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}
}

func allowServing(c *x509.Certificate, hosts []string) {
	c.ExtKeyUsage = append(c.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
	c.DNSNames = []string{ServerName}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			c.IPAddresses = append(c.IPAddresses, ip)
		} else {
			c.DNSNames = append(c.DNSNames, strings.TrimSuffix(host, "."))
		}
	}
}

// sign makes a key and its certificate, in PEM; with no authority it signs itself.
// The curve is P-256 because browsers take it.
func sign(c *x509.Certificate, authority *tls.Certificate) (certificate, key []byte, err error) {
	private, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, nil, err
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: c, PrivateKey: private}
	}
	if certificate, err = certify(c, private.Public(), authority); err != nil {
		return nil, nil, err
	}
	if key, err = x509.MarshalPKCS8PrivateKey(private); err != nil {
		return nil, nil, err
	}
	return certificate, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), nil
}

// certify makes the certificate of a public key, in PEM.
func certify(c *x509.Certificate, public any, authority *tls.Certificate) ([]byte, error) {
	der, err := x509.CreateCertificate(rand.Reader, c, authority.Leaf, public, authority.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), err
}

func newKey() []byte {
	key := make([]byte, KeyBytes)
	_, _ = rand.Read(key) // never fails
	return append(hex.AppendEncode(nil, key), '\n')
}

// writeFolder makes dir, whole or not at all, for its owner's eyes only. It
// replaces an empty folder and no other.
func writeFolder(dir string, files map[string][]byte) error {
	dir = filepath.Clean(dir)
	if entries, _ := os.ReadDir(dir); len(entries) > 0 {
		return fmt.Errorf("%s is not empty", dir)
	}
	if err := durable.MakeDir(filepath.Dir(dir), 0o755); err != nil {
		return err
	}
	draft, err := os.MkdirTemp(filepath.Dir(dir), ".credentials-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(draft) }()
	for name, content := range files {
		if err := writeSecret(filepath.Join(draft, name), content); err != nil {
			return err
		}
	}
	if info, err := os.Stat(dir); err == nil && info.IsDir() {
		_ = os.Remove(dir) // if this fails, so does the rename
	}
	if err := durable.SyncDir(draft); err != nil {
		return err
	}
	if err := os.Rename(draft, dir); err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(dir))
}

func writeSecret(path string, content []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(content)
	return errors.Join(err, f.Sync(), f.Close())
}
