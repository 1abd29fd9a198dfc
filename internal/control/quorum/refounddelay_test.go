package quorum

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// scriptedPeers answers for each member with its report, after its delay.
type scriptedPeers map[string]struct {
	report
	delay time.Duration
}

func (p scriptedPeers) RoundTrip(r *http.Request) (*http.Response, error) {
	peer := p[r.Header.Get(addresseeHeader)]
	select {
	case <-r.Context().Done():
		return nil, r.Context().Err()
	case <-pace.After(peer.delay):
	}
	body, err := json.Marshal(peer.report)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(string(body)))}, err
}

// restartedMember is control-0. control-1 reports the given absentees, and control-2 takes so long to answer.
func restartedMember(absentees uint, delay time.Duration) *Member {
	id, log := &identity{Cluster: 1, Members: map[string]uint64{"control-0": 1, "control-1": 2, "control-2": 3}}, position{Term: 2, Index: 9}
	members := []site.Node{{Role: site.Control, Host: "a"}, {Role: site.Control, Index: 1, Host: "b"}, {Role: site.Control, Index: 2, Host: "c"}}
	return &Member{
		config: Config{Node: members[0]}, members: members, seats: make([]seat, 3), refoundAfter: refoundAfter,
		before: report{State: waiting, Log: log, Term: 2, Identity: id},
		client: &http.Client{Transport: scriptedPeers{
			"control-1": {report{State: leaderless, Log: log, Term: 2, Identity: id, Absent: absentees}, 0},
			"control-2": {report{State: waiting, Log: log, Term: 2, Identity: id}, delay},
		}},
	}
}

func TestAMajorityWaitsLongOnlyForAMemberThatMayJustBeRestarting(t *testing.T) {
	for absentees, waits := range map[uint]bool{1 << 2: false, 1 << 0: true, 0: true} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			began := time.Now()
			for m := restartedMember(absentees, time.Hour); !m.dueToRefound(m.survey(ctx)); time.Sleep(surveyPause) {
				must(t, ctx.Err())
			}
			if took := time.Since(began); waits && took < refoundAfter || !waits && took > model.SilentAfter {
				t.Errorf("with the absentees %03b, the majority waited for %v", absentees, took)
			}
		})
	}
}

func TestAnAbsentMemberThatAnswersSlowlyIsCountedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := restartedMember(1<<2, time.Second)
		for range 10 {
			if m.dueToRefound(m.survey(t.Context())) {
				t.Fatal("the majority goes on without it")
			}
		}
		if reports := m.survey(t.Context()); reports[2].State != waiting {
			t.Errorf("the reports are %v", reports)
		}
	})
}

func TestOnlySilenceBesideAWorkingQuorumMakesAMemberAbsent(t *testing.T) {
	for _, inQuorum := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			m := restartedMember(0, time.Hour)
			if inQuorum {
				m.provedAt = time.Now().Add(time.Hour)
			}
			for range 3 {
				m.survey(t.Context())
			}
			if absent := m.absentees() == 1<<2; absent != inQuorum {
				t.Errorf("in a quorum: %v; the absentees are %03b", inQuorum, m.absentees())
			}
		})
	}
}
