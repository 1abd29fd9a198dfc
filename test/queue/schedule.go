package main

import (
	"context"
	"slices"
)

// schedule runs the jobs, and returns when all have ended. No core is given to two jobs at once, and a job that wants
// more cores than there are gets them all.
//
// Sites and packages wait in separate lines, each in the given order. While both lines have jobs, the packages get a
// quarter of the cores. That limits how many sites run at once without leaving cores unused. The limit matters because
// each site wakes its processes thousands of times a second, and a virtual machine stalls if too many sites do.
func schedule(ctx context.Context, jobs []job, cores []int, run func(j job, cores []int)) {
	type line struct {
		jobs []job
		held int // cores
	}
	var sites, packages line
	for _, j := range jobs {
		j.cores = min(j.cores, len(cores))
		if j.wholePackage {
			packages.jobs = append(packages.jobs, j)
		} else {
			sites.jobs = append(sites.jobs, j)
		}
	}
	next := func() *line {
		if len(packages.jobs) > 0 && (len(sites.jobs) == 0 || packages.held+packages.jobs[0].cores <= len(cores)/4) {
			return &packages
		}
		return &sites
	}

	type ending struct {
		from  *line
		cores []int
	}
	free, ended := slices.Clone(cores), make(chan ending)
	for {
		l := next()
		if ctx.Err() == nil && len(l.jobs) > 0 && l.jobs[0].cores <= len(free) {
			j := l.jobs[0]
			own := slices.Clone(free[:j.cores])
			l.jobs, l.held, free = l.jobs[1:], l.held+j.cores, free[j.cores:]
			go func() {
				run(j, own)
				ended <- ending{l, own}
			}()
			continue
		}
		if len(free) == len(cores) {
			return
		}
		e := <-ended
		e.from.held -= len(e.cores)
		free = append(free, e.cores...)
		slices.Sort(free)
	}
}
