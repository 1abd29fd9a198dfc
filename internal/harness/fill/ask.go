package fill

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"valmont.example/kestrel/internal/offline/audit"
	"valmont.example/kestrel/internal/site"
	"valmont.example/kestrel/internal/util/pace"
)

// auditRounds is how many machines may fail at one shard of the audit.
const auditRounds = 3

// announce changes the bulletin.
func (l *lead) announce(change func(*bulletin)) {
	l.bulletinMu.Lock()
	change(&l.bulletin)
	l.bulletinMu.Unlock()
	select {
	case l.changed <- struct{}{}:
	default:
	}
}

// publish posts the bulletin whenever it changes, and every second for machines
// that return and for a new control leader.
func (l *lead) publish(ctx context.Context) {
	for ctx.Err() == nil {
		_ = l.postBulletin(ctx) // control may be down for a while
		select {
		case <-ctx.Done():
		case <-l.changed:
		case <-time.After(time.Second):
		}
	}
}

// postBulletin posts one bulletin at a time, so that an old one cannot overtake the verdict.
func (l *lead) postBulletin(ctx context.Context) error {
	l.posting.Lock()
	defer l.posting.Unlock()
	l.bulletinMu.Lock()
	b := l.bulletin
	l.bulletinMu.Unlock()
	b.Posted = time.Now()
	return l.post(ctx, bulletinTopic, b)
}

// ask puts a question to its hosts, and returns the answers of all that did not
// fall silent.
func (l *lead) ask(ctx context.Context, q question) map[string]answer {
	q.ID = rand.Text()
	answers := map[string]answer{}
	var own chan answer
	if q.asks(l.Name()) {
		own = l.startAnswer(ctx, q)
	}
	waiting, posted := maps.Clone(q.Hosts), map[string]time.Time{}
	delete(waiting, l.Name())
	period := l.PollPeriod()
	for heard := time.Now(); len(waiting) > 0 && time.Since(heard) < 5*period+l.config.Patience/8; {
		pending := q
		pending.Hosts = maps.Clone(waiting)
		l.announce(func(b *bulletin) { b.Question = &pending })
		if !pace.Sleep(ctx, period/2) {
			break
		}
		notes, _ := readNotes[answer](ctx, l.Machine, answerTopic) // none counts as silence
		for host, reply := range notes {
			if !pending.asks(host) || reply.Question != q.ID || reply.Posted.Equal(posted[host]) {
				continue
			}
			if posted[host], heard = reply.Posted, time.Now(); reply.Done {
				answers[host] = reply
				delete(waiting, host)
			}
		}
	}
	l.announce(func(b *bulletin) { b.Question = nil })
	if own != nil {
		answers[l.Name()] = <-own
	}
	return answers
}

// collectAll gathers every machine's measurements.
func (l *lead) collectAll(ctx context.Context) map[string]measurements {
	q := question{Hosts: map[string]int{}}
	for _, host := range l.Hosts() {
		q.Hosts[host] = 0
	}
	seen := map[string]measurements{}
	for host, reply := range l.ask(ctx, q) {
		if reply.Error != "" {
			l.violate("the measurements of %s are not whole: %s", host, reply.Error)
		}
		if reply.Seen != nil {
			seen[host] = *reply.Seen
		}
	}
	return seen
}

// auditors returns the farm machines that answered, or else this one.
func (l *lead) auditors(seen map[string]measurements) []string {
	var hosts []string
	for _, n := range l.Layout.Of(site.Farm) {
		if _, answered := seen[l.HostOf(n)]; answered && !slices.Contains(hosts, l.HostOf(n)) {
			hosts = append(hosts, l.HostOf(n))
		}
	}
	if len(hosts) == 0 {
		return []string{l.Name()}
	}
	return hosts
}

// auditAll shares the run's blocks among the hosts, and gives the shard of one
// that fails to another. It reports whether every shard was audited.
func (l *lead) auditAll(ctx context.Context, hosts []string, blocks uint64, readoutLost bool) (total audit.Result, whole bool) {
	shards := int(max(1, min(uint64(len(hosts)), blocks)))
	var todo []int
	for shard := range shards {
		todo = append(todo, shard)
	}
	why := "no machine answered"
	for failures := 0; len(todo) > 0 && len(hosts) > 0 && failures < auditRounds && ctx.Err() == nil; {
		q := question{Hosts: map[string]int{}, Shards: shards, ReadoutLost: readoutLost}
		for i := range min(len(todo), len(hosts)) {
			q.Hosts[hosts[i]] = todo[i]
		}
		answers, failed := l.ask(ctx, q), 0
		for host, shard := range q.Hosts {
			if reply := answers[host]; reply.Audit != nil && reply.Error == "" {
				total.Add(*reply.Audit)
				todo = slices.DeleteFunc(todo, func(s int) bool { return s == shard })
				continue
			} else if reply.Done {
				why = fmt.Sprintf("%s: %s", host, reply.Error)
			}
			hosts, failed = slices.DeleteFunc(hosts, func(h string) bool { return h == host }), 1
		}
		failures += failed
	}
	if len(todo) > 0 {
		l.violate("the audit could not be finished (%s)", why)
	}
	return total, len(todo) == 0
}
