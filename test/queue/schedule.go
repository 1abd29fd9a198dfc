package main

import (
	"context"
	"slices"
	"sync"
)

// schedule starts the jobs in order, each as soon as enough cores are free, and returns when all have ended. No core is
// given to two jobs at once. A job that wants more cores than there are gets them all.
func schedule(ctx context.Context, jobs []job, cores []int, run func(j job, cores []int)) {
	free := make(chan int, len(cores))
	giveBack := func(cores []int) {
		for _, core := range cores {
			free <- core
		}
	}
	giveBack(cores)
	var running sync.WaitGroup
	defer running.Wait()
	for _, j := range jobs {
		own := make([]int, min(j.cores, len(cores)))
		for i := range own {
			own[i] = <-free
		}
		if ctx.Err() != nil {
			return
		}
		slices.Sort(own)
		running.Go(func() {
			defer giveBack(own)
			run(j, own)
		})
	}
}
