package control

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"valmont.example/kestrel/internal/control/ledger"
	"valmont.example/kestrel/internal/proto/model"
	"valmont.example/kestrel/internal/proto/nodeapi"
	"valmont.example/kestrel/internal/proto/rpc"
	"valmont.example/kestrel/internal/proto/userapi"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/transport/credentials"
	"valmont.example/kestrel/internal/util/pace"
)

// revocations is the list of revoked users. Control's disks may be old or empty, so the leader is sure of it only once
// the ledger is known to be current, or nodes that would know have called and the others have had time to.
func (l *leader) revocations(lg *ledger.Ledger, now time.Time) (_ model.Revocations, sure bool) {
	list, checked := lg.Revocations()
	return list, checked || now.Sub(l.roster.Began) > l.roster.LateAfter && l.roster.keepers.wouldKnow(l.site, lg.Blank())
}

// keepers notes which of the nodes that keep the list have called, apart from control's own.
type keepers struct {
	// informed means that some node has shown, before this leader told it anything, that it remembers the site.
	informed, withList bool
	heard              map[string]bool
	storeRacks         map[int]bool
	// vouched means that a store has called which still serves users. It has every revocation that was confirmed (lists.go).
	vouched bool
}

func (k *keepers) hear(beat *nodeapi.Heartbeat) {
	if beat.Node.Role == site.Control || !model.KeepsRevocations(beat.Node) {
		return
	}
	if k.heard == nil {
		k.heard, k.storeRacks = map[string]bool{}, map[int]bool{}
	}
	k.informed = k.informed || !k.heard[beat.Node.Name()] && (beat.Revocations != nil || beat.Knows.Fill != 0)
	k.withList = k.withList || beat.Revocations != nil && model.Revocations{}.Behind(*beat.Revocations)
	k.heard[beat.Node.Name()] = true
	if beat.Node.Role == site.Store {
		k.storeRacks[beat.Node.Rack], k.vouched = true, k.vouched || beat.TrustsList
	}
}

// wouldKnow reports whether a revocation would have been heard of. A node with no list may just be new, above all beside
// a blank ledger. Stores in two racks must then say so, as they must before a site can be declared new.
func (k *keepers) wouldKnow(s *site.Site, blankLedger bool) bool {
	unheard := func(n site.Node) bool { return n.Role == site.Store && !k.storeRacks[n.Rack] }
	return len(k.heard) > 0 && (!blankLedger && k.informed || k.withList || len(k.storeRacks) >= 2 || !slices.ContainsFunc(s.Nodes, unheard))
}

// racksUnheard counts the racks of which no store has called. Every revocation has been in two.
func (k *keepers) racksUnheard(s *site.Site) int {
	unheard := map[int]bool{}
	for _, n := range s.Nodes {
		if n.Role == site.Store && !k.storeRacks[n.Rack] {
			unheard[n.Rack] = true
		}
	}
	return len(unheard)
}

// unproved reports whether the list may lack a revocation that only silent stores have.
func (l *leader) unproved(lg *ledger.Ledger) bool {
	_, checked := lg.Revocations()
	return !checked && !l.roster.keepers.vouched && (l.roster.keepers.racksUnheard(l.site) >= 2 || lg.AwaitsStores())
}

// commandsWait reports whether a user who gives a command may be revoked. The operator of a new site must be served.
func (l *leader) commandsWait(lg *ledger.Ledger) bool { return l.unproved(lg) && !lg.Blank() }

// writings are the calls that give what people have written or ordered. The crew needs none of them to find the silent stores.
var writings = []string{
	userapi.CallHistory.Path, userapi.CallNotes.Path, userapi.CallMenu.Path, userapi.CallMenus.Path, userapi.CallMenuHistograms.Path, userapi.CallHistograms.Path,
}

// needsProvedList reports whether a request is a command, or asks for writings, and could be a revoked user's. A control
// node's page has a node's credentials too, but calls over a node's connection. A recovery is how the list gets proved, and
// has its own check.
func needsProvedList(peer credentials.Identity, r *http.Request, call rpc.Signature) bool {
	byUser := peer.Role != credentials.Node || r.TLS.NegotiatedProtocol == rpc.NodeProtocol
	return byUser && (call.Access.IsCommand() && call.Path != userapi.CallRecover.Path || slices.Contains(writings, call.Path))
}

// checkMayRecover keeps a user who may be revoked from giving up the only stores that know of it. One silent rack is
// enough for that, since the other rack that knew may have answered with empty or old disks.
func (l *leader) checkMayRecover(c caller, lg *ledger.Ledger, request userapi.Recover) error {
	_, checked := lg.Revocations()
	if request.LoseData && !c.isNode && (!checked && l.roster.keepers.racksUnheard(l.site) > 0 || l.commandsWait(lg)) {
		return rpc.ErrForbidden.With("while stores are silent, control cannot tell whose credentials are revoked, " +
			"so `recover --lose-data` needs a node's; give it on a control machine, as the user who runs the node")
	}
	return nil
}

func (l *leader) revoked(c caller, _ rpc.None) (*nodeapi.RevokedList, error) {
	return onceCommitted(l, c, func(lg *ledger.Ledger, now time.Time) (*nodeapi.RevokedList, error) {
		if list, sure := l.revocations(lg, now); sure {
			return &nodeapi.RevokedList{Revocations: list, Unproved: l.unproved(lg)}, nil
		}
		return nil, nil
	})
}

// userOf names the user on whose credentials a request rests, or is empty for a node's own request. A control node's page
// acts with the node's credentials, and names the user. Its own list of revoked users may be old.
func userOf(peer credentials.Identity, r *http.Request, access rpc.Access) string {
	if peer.Role != credentials.Node {
		return peer.Name
	} else if access == rpc.ForNodes {
		return ""
	}
	user, _ := url.PathUnescape(r.Header.Get(rpc.UserHeader)) // nodes escape it properly
	return user
}

// checkUser refuses a revoked user. It waits until the leader can tell, and if proved is set, until no silent store can
// know better.
func (l *leader) checkUser(ctx context.Context, user string, proved bool) error {
	const poll, storesStartWithin = 10 * time.Millisecond, 2 * time.Second
	for asked := time.Now(); user != ""; {
		l.mu.Lock()
		list, sure := l.revocations(l.term.Ledger, time.Now())
		waits := proved && l.commandsWait(l.term.Ledger)
		l.mu.Unlock()
		late := time.Since(l.roster.Began) > model.SilentAfter+l.roster.LateAfter && time.Since(asked) > storesStartWithin
		switch {
		case slices.Contains(list.Revoked, user):
			return rpc.ErrForbidden.With("the credentials of %s are revoked", user)
		case sure && !waits:
			return nil
		case sure && late:
			return rpc.ErrNotReady.With("control cannot tell whose credentials are revoked until more stores answer, so it takes no user's command, and shows no history, menu or note; " +
				"start the stores that `kestrel status` names, or give the command on a control machine with --as-node")
		case late:
			return rpc.ErrNotReady.With("control serves no user until it has heard from the stores who is revoked; start the stores, or look in their logs for why they do not call")
		case !pace.Sleep(ctx, poll):
			return ctx.Err()
		}
	}
	return nil
}

// withRevocations takes a node's copy of the list, and gives the leader's to its orders, which may be nil. A node whose
// copy is behind gets the list even from a ledger that gives no orders.
func (l *leader) withRevocations(lg *ledger.Ledger, beat *nodeapi.Heartbeat, orders *model.Orders, now time.Time) *model.Orders {
	if l.roster.keepers.hear(beat); beat.Revocations != nil {
		lg.HearRevocations(*beat.Revocations, now)
	}
	list, sure := l.revocations(lg, now)
	behind := sure && beat.Seen == 0 && model.KeepsRevocations(beat.Node) // it has had no list at all
	if beat.Revocations != nil {
		behind = beat.Revocations.Behind(list)
	}
	reply := model.Orders{Protocol: nodeapi.Protocol}
	switch {
	case orders != nil && beat.Node.Role == site.Store: // which follows nothing else in them, and they list every store
		reply.Version = orders.Version
	case orders != nil:
		reply = *orders
	case !behind:
		return nil
	}
	reply.Revocations = list
	return &reply
}
