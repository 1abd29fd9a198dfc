package rpc

import (
	"fmt"
	"net/http"

	"valmont.example/kestrel/internal/siteversion"
)

// These headers keep their form in every site version, since it is by them that programs learn that they differ.
const (
	// SpeaksHeader goes with each request of a Kestrel program, and has the site versions that it speaks, as in "1-2".
	SpeaksHeader = "Kestrel-Speaks"
	// SiteVersionHeader goes with the leader's replies, and has the site's version and the ledger's ID, as in "2 5KQ7".
	SiteVersionHeader = "Kestrel-Site-Version"

	speaksFormat, noticeFormat = "%d-%d", "%d %s"
)

// ErrSiteVersion refuses a program that does not speak the site's version, or a feature that needs a later one.
var ErrSiteVersion = NewConflict("site_version", "the site's version does not allow this")

// SpeaksOf returns the site versions that the sender of a request speaks. It is zero if the request does not say.
func SpeaksOf(request *http.Request) (r siteversion.Range) {
	if _, err := fmt.Sscanf(request.Header.Get(SpeaksHeader), speaksFormat, &r.Oldest, &r.Newest); err != nil {
		return siteversion.Range{}
	}
	return r
}

// StateSpoken adds the site versions that this program speaks to a request.
func StateSpoken(request *http.Request) {
	spoken := siteversion.Spoken()
	request.Header.Set(SpeaksHeader, fmt.Sprintf(speaksFormat, spoken.Oldest, spoken.Newest))
}

// Announce adds the site's version to a reply, unless the notice is zero.
func Announce(reply http.Header, n siteversion.Notice) {
	if n.Version != 0 {
		reply.Set(SiteVersionHeader, fmt.Sprintf(noticeFormat, n.Version, n.Ledger))
	}
}

func (c *Client) hearNotice(reply http.Header) {
	var n siteversion.Notice
	if _, err := fmt.Sscanf(reply.Get(SiteVersionHeader), noticeFormat, &n.Version, &n.Ledger); err != nil {
		return
	}
	for { // replies can overtake each other, and a site's version never falls
		last := c.notice.Load()
		if last != nil && last.Ledger == n.Ledger && last.Version >= n.Version || c.notice.CompareAndSwap(last, &n) {
			return
		}
	}
}

// Notice returns what control has told this client of the site's version. It is zero until a leader has done so.
func (c *Client) Notice() siteversion.Notice {
	if n := c.notice.Load(); n != nil {
		return *n
	}
	return siteversion.Notice{}
}
