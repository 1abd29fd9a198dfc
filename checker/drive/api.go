package drive

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"valmont.example/kestrel-checker/record"
)

// This file is a client of the control API, as docs/api.md describes it. Unlike a command, it can ask one chosen
// control node, and can repeat a call with its old token.

const (
	apiPort    = 11301
	apiTimeout = 3 * time.Second
)

func newAPIClient(credentials string) (*http.Client, error) {
	authority, err := os.ReadFile(filepath.Join(credentials, "authority.pem"))
	if err != nil {
		return nil, err
	}
	operator := filepath.Join(credentials, "operator.pem")
	certificate, err := tls.LoadX509KeyPair(operator, operator)
	if err != nil {
		return nil, err
	}
	config := &tls.Config{RootCAs: x509.NewCertPool(), Certificates: []tls.Certificate{certificate}, ServerName: "node.kestrel"}
	if !config.RootCAs.AppendCertsFromPEM(authority) {
		return nil, errors.New("authority.pem has no certificate")
	}
	return &http.Client{Timeout: apiTimeout, Transport: &http.Transport{TLSClientConfig: config}}, nil
}

// post makes one call. A token, if there is one, also serves as the user's name, so the history shows what it did.
func (s *session) post(ctx context.Context, to record.Node, path, body, token string) (reply []byte, unchanged bool, err error) {
	url := fmt.Sprintf("https://%s:%d/v1/%s", to.Host, apiPort, path)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return nil, false, err
	}
	if token != "" {
		request.Header.Set("Kestrel-Command", token)
		request.Header.Set("Kestrel-User", token)
	}
	response, err := s.api.Do(request)
	if err != nil {
		return nil, false, err
	}
	reply, err = io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s: %s: %s", url, response.Status, reply)
	}
	return reply, response.Header.Get("Kestrel-Unchanged") != "", errors.Join(err, response.Body.Close())
}

// watchHistory asks one control node for the history until ctx ends. Only the leader should answer, so a deposed
// leader that still does is likely to give an outdated history.
func (s *session) watchHistory(ctx context.Context, n record.Node) {
	for sleep(ctx, pollEvery) {
		reading := record.Reading{Node: n.Name(), From: time.Now()}
		reply, _, err := s.post(ctx, n, "history", "{}", "")
		if err == nil && json.Unmarshal(reply, &reading.Changes) == nil {
			reading.Until = time.Now()
			s.note(func() { s.site.Readings = append(s.site.Readings, reading) })
		}
	}
}

// repeatOldHold holds stage two and resumes it at once. Until the beam ends it then repeats the hold with its first
// token, like a request that the network had delayed. No repeat may hold stage two again, whichever node leads by then.
func (s *session) repeatOldHold(ctx context.Context) {
	sleep(ctx, time.Until(s.start))
	hold := fmt.Sprint("hold-", s.Seed)
	s.orderHold(ctx, record.Order{Verb: "stage2 hold", Token: hold})
	s.orderHold(ctx, record.Order{Verb: "stage2 resume", Token: fmt.Sprint("resume-", s.Seed)})
	for time.Since(s.start) < s.For && sleep(ctx, time.Second) {
		if _, err := s.setHold(ctx, true, hold); err == nil {
			s.note(func() { s.site.OldTokensRepeated++ })
		}
	}
}

// orderHold repeats a call until it is answered. The tries share a token, so together they may act only once,
// and are recorded as one attempt.
func (s *session) orderHold(ctx context.Context, o record.Order) {
	a := record.Attempt{From: time.Now()}
	confirmed := s.await(ctx, func() (err error) {
		a.Unchanged, err = s.setHold(ctx, o.Verb == "stage2 hold", o.Token)
		return err
	})
	a.Until, a.Failed, a.TimedOut = time.Now(), !confirmed, !confirmed
	if a.Unchanged { // a try that got no answer may have made the change
		o.Attempts = []record.Attempt{{From: a.From, Until: a.Until, Failed: true, TimedOut: true}}
	}
	o.Attempts = append(o.Attempts, a)
	s.noteOrder(o)
}

// setHold tries the control nodes in turn.
func (s *session) setHold(ctx context.Context, held bool, token string) (unchanged bool, err error) {
	for _, n := range withRole(s.nodes, "control") {
		if _, unchanged, err = s.post(ctx, n, "stage2/hold", fmt.Sprintf(`{"held": %t}`, held), token); err == nil {
			break
		}
	}
	return unchanged, err
}
