package release

// A condition's payload is stored, fetched, verified and transferred just as a release is. For that it takes the form of
// Contents with a single file. Its Hash is the file's own SHA-256 behind a prefix, so that users can check a payload with
// sha256sum, and so that no payload can be taken for a release.

import (
	"path"
	"strings"
)

const (
	// PayloadPath is the path of a payload's only file.
	PayloadPath   = "payload"
	payloadPrefix = "payload-"
)

// OfPayload returns the Hash of the payload whose bytes have the given SHA-256.
func OfPayload(sum string) Hash { return Hash(payloadPrefix + sum) }

// Payload is the reverse of OfPayload. It reports false for the hash of a release.
func (h Hash) Payload() (sum string, is bool) { return strings.CutPrefix(string(h), payloadPrefix) }

// Label names a release or a payload in a message, as in "release 5f3a9c01d27e".
func (h Hash) Label() string {
	kind := "release "
	sum, isPayload := h.Payload()
	if isPayload {
		kind = "payload "
	}
	return kind + sum[:min(len(sum), 12)]
}

// IsPayload reports whether the contents are a payload's. A release always has an executable file.
func (c Contents) IsPayload() bool {
	return len(c) == 1 && c[0].Path == PayloadPath && !c[0].Executable
}

// DefaultPayloadPath is where a release's folder has the payload that a condition has until another is stored.
func DefaultPayloadPath(condition string) string { return path.Join("conditions", condition) }
