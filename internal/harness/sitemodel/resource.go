package sitemodel

import (
	"math"
	"time"

	"valmont.example/kestrel/internal/harness/agenda"
)

// resource is a port or some cores, which all their present users share equally, as TCP and the kernel's scheduler would
// have it.
type resource struct {
	*world
	// speed is the work that one user gets done in a second, and lanes is how many users can have that speed at once.
	speed, lanes float64
	// crowding is the share of its capacity that it loses when far more use it than it has lanes.
	crowding float64

	// served is the work that a user who had always been there would have had by servedAt. Each user waits for some value of it.
	served   float64
	servedAt time.Duration
	users    agenda.Agenda[user]
	uses     int           // so far
	unit     float64       // the work that one of the agenda's nanoseconds stands for
	lookAt   time.Duration // when the next user may be done

	busy float64 // the share of its recent time in which it has worked
}

func (w *world) newResource(speed, lanes float64) *resource {
	return &resource{world: w, speed: speed, lanes: lanes, unit: speed / float64(time.Second), lookAt: never}
}

// newCores returns cores, whose work is in seconds. Crowded cores lose time to cold caches and to the scheduler.
func (w *world) newCores(count float64) *resource {
	r := w.newResource(1, count)
	r.crowding = 0.15
	return r
}

// use does some work, and then goes on in a process, or outside all of them if that is nil.
func (r *resource) use(work float64, p *process, then func()) job {
	r.advance()
	r.uses++
	r.users.Add(time.Duration((r.served+work)/r.unit), user{step{p, then}, r.uses})
	r.plan()
	return job{r, r.uses, r.served, work}
}

// user is what follows the job with the given number.
type user struct {
	step
	number int
}

// job is one use of a resource.
type job struct {
	on         *resource
	number     int
	from, work float64
}

// done is the share of the job that is done. It is 0 for the zero job.
func (j job) done() float64 {
	if j.on == nil {
		return 0
	}
	j.on.advance()
	return min(1, (j.on.served-j.from)/j.work)
}

// change sets a new speed and number of lanes.
func (r *resource) change(speed, lanes float64) {
	r.advance()
	r.speed, r.lanes = speed, lanes
	r.plan()
}

// share is the work that each user gets done in a second.
func (r *resource) share() float64 {
	each := min(1, r.lanes/float64(r.users.Len()))
	return r.speed * each * (1 - r.crowding*(1-each))
}

func (r *resource) advance() {
	const memory = 250 * time.Millisecond
	elapsed, used := r.now-r.servedAt, min(1, float64(r.users.Len())/r.lanes)
	if r.servedAt = r.now; used > 0 {
		r.served += r.share() * elapsed.Seconds()
	}
	r.busy += (used - r.busy) * min(1, float64(elapsed)/float64(memory))
}

func (r *resource) plan() {
	if r.users.Len() == 0 {
		return
	}
	left := max(float64(r.users.Next())*r.unit-r.served, 0)
	if at := r.now + time.Duration(math.Ceil(left/r.share()*float64(time.Second))); at < r.lookAt {
		r.lookAt = at
		r.after(at-r.now, r.look)
	}
}

// look lets the users go on that are done.
func (r *resource) look() {
	if r.now != r.lookAt {
		return
	}
	r.advance()
	for r.lookAt = never; r.users.Len() > 0 && float64(r.users.Next()-1)*r.unit <= r.served; {
		_, done := r.users.Take()
		r.steps.Add(r.now, done.step)
	}
	r.plan()
}

// timeSlice is how long the kernel lets a thread run while others wait.
const timeSlice = 3 * time.Millisecond

// queue is the mean time for which a thread that wakes must wait for one of the cores.
func (r *resource) queue() time.Duration {
	return time.Duration(min(max(float64(r.users.Len())/r.lanes-1, 0), 10) * float64(timeSlice))
}

// wakeUp draws such a wait. A node that has a machine to itself has none, since its timers and messages come before its bulk work.
func (r *resource) wakeUp() time.Duration {
	if r != r.cores || r.queue() == 0 {
		return 0
	}
	return time.Duration(r.random.ExpFloat64() * float64(r.queue()))
}
