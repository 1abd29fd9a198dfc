package main

import (
	"cmp"
	"context"
	"errors"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
)

// A session is one run of the chosen steps.
type session struct {
	*machine
	wanted *regexp.Regexp // the names of the jobs to run
	costs  costs
	report *report

	background sync.WaitGroup // the jobs that yield

	mu   sync.Mutex
	jobs map[string][]job // by step
}

// prepare is the first phase. It builds everything, finds every step's jobs, and starts those that need no cores of
// their own.
func (s *session) prepare(ctx context.Context, chosen []step) error {
	packages, err := findPackages(ctx)
	if err != nil {
		return err
	}
	s.jobs = map[string][]job{}
	var running sync.WaitGroup
	variants := map[variant][]step{}
	for _, st := range chosen {
		if st.script == nil {
			variants[st.variant] = append(variants[st.variant], st)
			continue
		}
		running.Go(func() {
			if st.prepare != nil {
				s.runShared(ctx, job{step: "build", name: strings.Join(st.prepare, " "), command: st.prepare})
			}
			s.submit(ctx, job{step: st.name, name: strings.Join(st.script, " "), command: st.script, cores: st.cores})
		})
	}
	for v, users := range variants {
		stepsOf := func(p pkg) []step {
			return slices.DeleteFunc(slices.Clone(users), func(st step) bool { return st.packages != kindOf(p.dir) })
		}
		needed := slices.DeleteFunc(slices.Clone(packages), func(p pkg) bool { return len(stepsOf(p)) == 0 })
		running.Go(func() {
			s.build(ctx, v, needed, func(p pkg, binary string) {
				for _, st := range stepsOf(p) {
					running.Go(func() { s.submit(ctx, s.list(ctx, st, p, binary)...) })
				}
			})
		})
	}
	running.Wait()
	for _, st := range chosen {
		if len(s.jobs[st.name]) == 0 { // as when its tests have been renamed or moved
			s.report.add(result{job: job{step: st.name, name: "finding its tests"}, err: errors.New("the step has no tests")})
		}
	}
	return nil
}

// submit starts the jobs that need no cores of their own in the background, and leaves the others for the queue.
func (s *session) submit(ctx context.Context, jobs ...job) {
	for _, j := range jobs {
		s.mu.Lock()
		s.jobs[j.step] = append(s.jobs[j.step], j)
		s.mu.Unlock()
		if j.yields = j.cores == 0; j.yields && s.wanted.MatchString(j.name) {
			s.background.Go(func() { s.runShared(ctx, j) })
		}
	}
}

func (s *session) runShared(ctx context.Context, j job) result {
	r := s.execute(ctx, j, nil)
	s.report.add(r)
	return r
}

// runQueue is the second phase. It runs the jobs that need cores of their own, and waits for those in the background.
func (s *session) runQueue(ctx context.Context, chosen []step) {
	defer s.background.Wait()
	var queue []job
	for _, st := range chosen {
		jobs := slices.DeleteFunc(s.jobs[st.name], func(j job) bool { return j.cores == 0 || !s.wanted.MatchString(j.name) })
		slices.SortFunc(jobs, func(a, b job) int {
			return cmp.Or(cmp.Compare(s.costs.expected(b), s.costs.expected(a)), strings.Compare(a.name, b.name))
		})
		for _, j := range jobs {
			queue = append(queue, s.costs.size(j))
		}
	}
	if len(queue) == 0 {
		return
	}
	syscall.Sync() // or the first tests' syncs would wait for what the builds have written
	s.report.announce("== %d jobs wait for %d cores\n", len(queue), len(s.cores))
	schedule(ctx, queue, s.cores, func(j job, cores []int) { s.report.add(s.execute(ctx, j, cores)) })
}
